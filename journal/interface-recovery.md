# Recovering sockets when an interface leaves and returns

**Problem.** Three pieces of code joined multicast groups, each with its own gaps. The downlink joined again after each 0.5 s of silence and never left,
so the 20th new interface exceeded `igmp_max_memberships`. Inputs never joined again. An IPv6 scope ID selected the bound interface but not the joined one.
Writing a table of interface changes found two more: an interface that returns from another namespace, or whose MTU was under 1,280 for a moment, keeps its
index and loses its memberships, while the socket still lists them and refuses a second join.

| Option | Why not |
|---|---|
| Join on index 0 and let the kernel choose | The socket never learns the index, so it cannot leave. |
| Open a new socket and then close the old one | With an unchanged index, closing the old socket takes away the new one's membership: the device counts users. |
| Leave and join after every silence | An idle station would send IGMP leaves twice a second, and a switch with fast leave would drop the first claim. |
| Read `/proc/net/igmp` and `mcfilter` | Four text formats, and polling. |
| Subscribe to rtnetlink, and renew after any announcement once the group is silent | Chosen. No announcement is parsed, and an unchanged host costs one `recv` for each check. |

The old downlink kept its membership when the default route moved, as to a VPN, and that kept such stations working. So the downlink stays joined on earlier
interfaces that still exist. Inputs do not, because a transport stream that arrived twice would be corrupt.

One type, `ReceiveSocket`, now serves the downlink and both kinds of input, and with it came source-specific joins in VLC's syntax, `SOURCE@GROUP:PORT`.
A group in 232.0.0.0/8 without a source is still accepted, since it works on one link.

**Tests.** `tests/station/multicast/memberships.rs`. All eight failed before.
