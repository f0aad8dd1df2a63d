# A copied memory repeats nonces (open while on air)

**Found by** a model that reviewed the argument for resumption. The model that tried to fix it found the idle case.

**How it showed.** In virtual time, two stations that resume one checkpoint send different packets under one nonce.
A station that was idle when it was copied was affected too, although the threat model excluded that: every later grant came from the seed of the process's start, so both copies drew the same grant.

**Cause.** The key depends on the grant, the nonce is the packet's kind and sequence number, and a copy of the memory copies the generator and the counters.

**Fix of the idle case.** The driver draws a new seed from the kernel at each command, for each file, and twice a second. Grants, bids and page keys come from it. The protocol code still gets all randomness from its caller.
That relies on the two kernels' generators differing. No virtual machine was copied: the test gives two processes one seed.

**Options for a copy on air.** These were worked through against the receiver of 0.4.0, and not built. It derives the key from the grant and the nonce from the kind and the sequence number, so only those fields can differ between copies.

| Option | Why it fails |
|---|---|
| A random jump of the sequence numbers at a resumption | It would make the test pass, but a copy of a running holder never resumes. |
| Sequence numbers from the clock | Both copies continue the same monotonic clock, and two that run at once have the same wall clock. |
| Random or content-derived low bits in every sequence number | Two hours at 600 packets a second need 23 of the 40 bits. With the other 17, two copies share a nonce within 5 s with a probability of 2%, and one repeat reveals the authentication key. A receiver would also drop every reordered packet, since its window is 127, and count the skipped numbers as loss. |
| Stopping when the VM generation ID changes | The notification is asynchronous, and one packet before it is enough. |
| AES-GCM-SIV, or a random nonce in the header | It is safe, but 0.4.0 cannot receive it, and a one-way channel cannot tell a sender that no such receiver is left. |

**Test.** `copies_of_an_idle_station_draw_different_grants`, and `known_issue_copies_of_one_checkpoint_repeat_a_nonce`, which is expected to fail.
