# A faint change of a studio screen was never sent

## How it showed

A model that tested release 0.4.0 found it. None of the 3,606 pixels of six light gray rules had arrived after 6 s.

## Cause

The noise filter judged blocks by their mean and RMS, with limits for blocks of text. After a slide had settled, it dropped such differences for good.

## Fix

A resting screen is also compared sample by sample. A difference above 8 levels plus an eighth of the contrast in its block is sent, at most every 0.9 s. A picture that had to wait is offered again, since no other may follow. In the same run 3 of the pixels are now nearer their old value. A very noisy source may have its slide sent every 0.9 s.

## Tests

In `crates/lectern-ingest/tests/sources`: `a_faint_line_is_delivered_although_no_picture_follows_it`.
