# Setting up a station without copying files

**Problem.** Each of 720 PCs needed a permanent token copied by hand, and either 99 calibration parts or another
station's export of 83 MB. No option below was measured; only the chosen ones were built.

## The credential

| Option | Result |
| --- | --- |
| A short-lived token that buys the real one | The PC still needs the authority's certificate first, and nobody can type a token |
| A code, for which a node issues the token | The code must also carry the certificate's fingerprint |
| **A code that names and decrypts a stored bundle** | 20 characters. The cluster sees neither code nor token, and one conditional deletion makes it single-use |

A lost reply uses up the code. Whoever records that exchange, and later learns the code, has the token.

## The first calibration

| Option | Result |
| --- | --- |
| Ask the other station's service | It needs that PC's address and API token, and the PC must be on |
| Store every station's calibration | 600 GB for 7,200 stations |
| **A station shares its own, as a confirmed record** | Replication, backups and recovery exist. At most 16 of 256 MiB for a part type, so 99 parts of 3,136 x 1,536 still need the file |

The copy lacks the known defects: each new station would register them again, up to the part type's limit.
