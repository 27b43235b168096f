# One endpoint of another cluster disabled a new client

**Found by** an independent tester of clients. With one outdated endpoint of four, about every fourth
new client raised `AuthenticationError` on all calls, and a restarted station proposed to adopt the
wrong cluster.

**Cause.** A client bound itself to the first identity that it saw, even in a refusal or a health
check, and then refused its own nodes.

**Fix.** It binds itself only to an identity that its token's key has signed, or to a node that has
accepted the token, as one of 0.3.0 or during a rotation does. Until then, a refusal by a node with
another key fails over, and is raised only if no other endpoint answers.

**Cost.** A wrong token takes one round of the endpoints before its error.

**Test.** `tests/client/test_foreign_endpoint.py`.
