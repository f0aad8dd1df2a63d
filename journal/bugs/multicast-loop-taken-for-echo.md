# The kernel's copy of a multicast packet counted as the satellite's echo

**How it showed.** With `--uplink` set to the multicast `--downlink` and the modem off, the status said "No problems", and two stations held slot 0.

**Cause.** `IP_MULTICAST_LOOP` is on by default, so slot 0's packets reached the downlink socket without leaving the host.

| Option | Result |
|---|---|
| Switch the loop off on every uplink | A modem that is a program on the same host would stop hearing the uplink. |
| Drop datagrams from the own source address | A satellite that bridges IP keeps that address on real echoes. |
| Switch the loop off when a slot's address is the downlink's | Chosen. |

The same kind has two more cases, which the loop option does not cover. A unicast uplink that leads to the own downlink is refused at the start.
The group is never joined on the loopback interface, whose device returns every packet.

**Tests.** `kernel_copy_of_the_uplink_is_no_echo`, `uplink_that_leads_to_the_own_downlink_is_refused`.
