# Abandoned previews froze a shared screen and blocked a mute

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** After 700 abandoned previews, a shared screen froze for 28 s, and a mute got no answer.

**Cause.** Each took one of 512 blocking threads to wait for one renderer. Uploads had no timeout, and each could start a renderer.

**Fix.** Four full pages and four thumbnails run (with one queue for both, slow thumbnails delayed the presenter's page by 5.7 s), and the others wait without a thread and leave with their clients. The longest freeze was then 0.3 s. Four decks open at once, and a further one gets 503, since a queued deck could go on air long after its request. An upload that stalls for 30 s gets 408.

**Test.** `abandoned_requests_occupy_a_bounded_number_of_threads` and `stalled_upload_is_refused`.
