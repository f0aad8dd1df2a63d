# A file that had its time on air kept its station transmitting

**Found by** `lectern explore`, as `silent_receivers` in seed 7300832. A model traced it, and found a second trigger by reading the code.

**How it showed.** A sender lost its echoes in the last 0.1 s of a file's repeat time, and probed for a slot 5 s after its user's release. A sender that loses them in the file's overtime keeps its slot for 7 s, and transmits for 12 s.

**Cause.** A spent transfer ended only with its next packet, or when the file's own request gave way. It waited through a pause for echoes, a user's release and a lost grant.

**Fix.** A spent transfer whose whole first pass has echoed ends whenever its station cannot send file packets. Its test is `spent_file_claims_no_slot_after_its_users_release`.

**What failed.** We first ended every spent transfer then, which also fixed the second trigger. A model that tested real stations showed that this lost files which 0.4.0 delivers: after two uplink cuts of 1.5 s, or at
a release in the overtime. We undid it, and `overtime_continues_after_a_cut` fails with it.

**Still open.** The second trigger. A release takes 4.6 of the 5 s, so the station would have to decide at the start of the pause, when it cannot tell a short cut from a long one. We keep the file.
`known_issue_file_in_its_overtime_waits_through_a_long_cut` shows it. Uplink cuts of 2 to 6 s in the overtime deliver the file, and those from 6.5 s report it as failed. The echo after a cut of 6 s returns just as the
promised 5 s end, so a release of any length would lose that file: `silence_5_s_after_the_last_packet_of_an_overtime_loses_a_file_in_a_cut_of_6_s`.
