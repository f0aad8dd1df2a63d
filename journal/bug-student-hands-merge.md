# Two students shared one hand

**Found by** two models that tested 0.4.0 from outside.

**How it showed.** After a restart, a second student's hand became the first one's, and either could lower both.

**Cause.** A question with the text of a stored one counted as sending that again, every hand has the empty text, and the classroom linked its entries by text.

**Fix.** A student's question is always a new entry, and the station returns its ID.

**Test.** `hands_of_two_students_stay_apart_across_a_restart`.
