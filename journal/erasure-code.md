# Window code or block code

## Problem

With no return path, one stream of repair must serve receivers that lost one packet, receivers that lost
200 ms, and joiners that have nothing. A library block code is less code to own. A window code lets one
packet stand for any missing symbol of a whole reference chain.

## Options

- **Window code** (`lectern-fec`, the default): random linear combinations over GF(256) of any set of
  video and screen symbols, on the SIMD kernel of `rlnc-simdx`.
- **RaptorQ with a carousel** (commit `04b87f9`, reverted by the next): `raptorq` 2, one block per frame,
  inside the same sender, scheduler and receiver. Fill cycles through the blocks of the same chains, in
  proportion to their size.

Measured with the tool and method of [repair-scheduling.md](repair-scheduling.md), in rain, with the frame
sizes of its row "Both":

| | Screen delay p50, p99 (ms) | Video loss | Freeze p99 (ms) | Join p99 (ms) |
|---|---|--:|--:|--:|
| Slides, window | 316, 490 | 1.85% | 433 | 735 |
| Slides, RaptorQ | 316, 490 | 5.59% | 833 | 794 |
| Film, window | 420, 1,019 | 5.00% | 900 | 1,125 |
| Film, RaptorQ | 448, 1,051 | 8.22% | 1,333 | 1,238 |

RaptorQ was tuned over five settings on other seeds. Giving 30% or 60% of the fill to the expiring frame
saved 0.15 points beside slides and raised join p99 to 1,013 and 1,395 ms. Protection of four standard
deviations instead of two saved 1.2 points beside the film and raised its p99 by 220 ms. Blocks over
snapshots of a whole chain were not built; they would fall between the two designs.

## Decision

The window code. For one isolated frame the two are equal. After a fade a receiver lacks two or three
blocks out of a chain, so most of a carousel is of no use to it, while every window packet is.

## Notes

- The decoder keeps its equations fully reduced, so each symbol comes out as soon as it is determined,
  even while symbols of other frames stay lost for good. Freed symbols are eliminated from the equations;
  dropping every equation that mentions them would throw away what is known about the rest.
- A receiver drops a repair packet on its header if it knows the window, which is the usual case.
- `reed-solomon-simd` was not built: it is not rateless, and a static slide needs new repair symbols for
  as long as it is shown.
- Repair symbols always have the full size. With tiny frames, short ones would fill the slot with thousands
  of packets a second, and packet count is what costs a receiver CPU.
