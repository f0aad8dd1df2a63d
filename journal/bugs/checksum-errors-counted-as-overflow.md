# Bad checksums were reported as an overflow of the receive buffer

**Cause.** Linux has one drop counter for each socket. It checks a long datagram's checksum when it is read, and counts a failure there.

`RcvbufErrors` in `/proc/net/snmp` separates the two, but for the whole network namespace, so another socket's overflow would be charged to the downlink.
The queue shrinks only when the station reads it, so `SO_MEMINFO` before each read shows whether it can have been full. Drops count as local only then.
Checksum errors that are found while a full queue is read still count with that overflow.

**Test.** `bad_checksums_are_no_local_drops`.
