# A removal whose list of rows does not arrive

Release 0.7.0 replaced the 15 minutes with [ranges in the head](removal-positions.md).

## The problem

A signed head names a removal a moment before its list of rows arrives. The guard's first version
passed no part from then on until it had the list. An outage that began in that moment therefore
stopped a plant until the outage ended, where 0.5.0 went on for 15 minutes. The history checker had
been taught to excuse those refusals, and a second reader judged that a weakened test.

## Options

None was timed, since none changes a verdict's work while the list is current.

| Option | Result |
| --- | --- |
| A node withholds a head until it has the list | Rejected by reading: the station's own link can fail between the two, and a broken list path would no longer fail closed |
| The list travels in the head | Only small lists fit |
| Believe the polled node's "no quorum" header | It lags the outage by the liveness timeout, and a node that hangs sends none |
| While a list is missing, read from a quorum, and refuse only until that read fails | Chosen |

A passing part waits up to 5 s for the list, and the read fails within 2.5 s, so an outage delays
parts and loses none at the default timeout. Overload and a list that is still downloading count as
connected. After 15 minutes the station stops passing parts, as 0.5.0 did, and the stored time outlasts
a restart. The checker has no excuse for these refusals any more.

The stricter checker then caught a mistake in one run of a short campaign. The 5 s counted from
the tracker's construction, but a station that restarts in an outage spends 4 s on opening before it
reads from a quorum, so it lost parts for 1.5 s. They now count from the start of those reads.

## An old disk with `trust_stored_version`

Such a station must inspect although its plant's node names a head that nobody can serve, which widens
the exception to P2. Requiring the newest version that the node can serve would close that, but stops
a station that was merely off for one version. The floor deposits could not serve as proof either,
since a deposit can be a head that the station never stored. Running stations therefore also report
their stored floor in an outage, and a lower one after a restart is refused. What remains is a disk
that is replaced while no node has seen the station during the outage.
