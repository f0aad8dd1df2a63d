/** @file The timer by which a clip is read. That of the page fires only once a second while its tab is hidden. */

/** The element's own capture samples 30 times a second, which misses a picture whenever its timer is late. */
const POLL_INTERVAL_MS = 8;

// Each message is answered by one, so none accumulate while the page is busy.
onmessage = () => setTimeout(() => postMessage(null), POLL_INTERVAL_MS);
