# Packet envelope

## Problem

Every packet pays for its header about 600 times a second per slot, and 1,000 simultaneous claims
must fit in 5% of the channel, which caps a claim at 85 bytes on the wire. Stations keep no state on
disk and may be clones, so nothing stored can make an encryption nonce unique.

## Options

| Option | Overhead with IP and UDP | Verdict |
|---|--:|---|
| Network key with a random 12-byte nonce per packet, plus the grant | 77 | Leaves 8 bytes for a claim. |
| Per-grant subkey, RTP sequence number with an inferred rollover count as in SRTP | 65 | A late joiner cannot know the rollover count, and 16 bits wrap in under 3 minutes. |
| **Per-grant subkey, 24 more sequence bits in the header** | **68** | Never wraps, so replay windows need no modular arithmetic. |
| Control fields inside audio packets | saves about 27 kbit/s per holder | Calculated, not built: 0.5% of the slot, and the checker would have to decrypt every media packet to count control bytes. |

The largest packet is 1,452 bytes instead of the modelled 1,240. By itself that lowers the envelope's
share of a full packet from 5.4% to 4.6% (calculated).

## Wrong guesses

- Sequence numbers were first planned per grant. A station repeats the releases of old grants while it
  claims a new one, so per-grant counters need a table, and evicting an entry would reuse a nonce. One
  counter per packet kind for the life of the process has neither problem.
- The first replay filter dropped every packet of a released grant, the repeated releases included.
  Those repeats are the only proof on an emptying channel that the downlink works. Without them the
  next speaker waits out the 5 s cold start.
- A released grant's last 130 ms of buffered audio played until the next holder's first media packet.
  In 0.5% of 200 random fault scenarios another holder was named before that, which breaks
  `single_sender`. Playout now stops when the view names any other holder.
