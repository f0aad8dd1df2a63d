# A file that had its time on air kept its station transmitting

**Found by** `lectern explore`, as `silent_receivers` in seed 7300832. A model traced it, and found the second trigger by reading the code.

**How it showed.** A sender lost its echoes in the last 0.1 s of a file's repeat time, and probed for a slot 5 s after its user's release. A sender that lost them in the file's overtime kept its slot for 7 s, and transmitted for 12 s.

**Cause.** A spent transfer ended only with its next packet, or when the file's own request gave way. It waited through a pause for echoes, a user's release and a lost grant.

**Fix.** It ends whenever its station cannot send file packets.

**Cost.** A file whose sender has no echo for 1 s during the overtime ends then, and is reported as failed if too little was echoed. Before, it went on if the echoes returned within 7 s. The station cannot tell the two apart, and its release takes 4.6 of the 5 s.

**Tests.** `spent_file_claims_no_slot_after_its_users_release` and `file_whose_echoes_end_in_its_overtime_releases_its_slot`. Both scenarios failed before.
