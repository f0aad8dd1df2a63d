# The console after a restart of its station

## Problem

After a crash the lecturer had to notice a prompt and click, by which time the slot's 5 s had passed. A reload meanwhile lost the
camera. Viewers were told "The signal was lost" at the moment when the lecturer came back, and could no longer page back.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Did the station restart? | A new connection without a floor request: an expired lease or another client's release looks the same, and asking again would undo it. | A random `process_id` in the state. A shutdown releases the floor first, so `is_stopping` marks that release. |
| Which sources? | The lost request's list: before the browser's microphone has reconnected, `audio` means the room's, and without the deck `screen` means the screen input. | Only captures that are connected and a deck that is open. The request waits 300 ms for them, and later ones add themselves. |
| Two tabs | Each posts its list, and removes the other's sources. | Under a Web Lock, each tries to add to a request before it makes one. |
| A hidden tab, whose timers fire once a second | A shorter retry interval: it is throttled too, and multiplies the requests of 600 students. | The first thread that reaches the station wakes the others. Workers are not throttled. Not measured alone: headless tabs are never throttled. |
| The same deck? | The name and the page count: a revised deck has both. One equal page: a revised deck shares its title page. A hash on air: a 0.3.0 sender has none. | The name, the page count, and two of three signs: the holder was lost, the deck starts past its first page, that page's bytes are equal. |
| When is a speaker lost? | When its tile disappears. A lone lecturer's slot stays held until something else is heard, which is its own return. | After 4.5 s of silence, and the notice is withdrawn when that name is heard. |
| Which scene does the pointer name? | The echo's, as before: it stops with the downlink. None, so that the station fills it in: during a slow turn that is the previous page. | The state reports the page and the scene being sent. |

## Measurements

On six idle cores and a clear channel, Chromium asked again 386 ms after the kill (one run of `tests/browser/restart.test.js`).
Under a new grant the other campus still missed 5.3 s of sound, so the rest depends on the station resuming its grant.

## Wrong guesses

- Each reconnected capture first sent its own command, which the station refused, and the floor request queued behind them and
  behind a pointer command. On an overloaded host each took about 200 ms. Captures now wait for the state.
- The flash to another speaker at the end of a clip looked like a fault of the viewer. The sender really withdrew its screen between
  closing the capture and adding the deck. A close code now hands the source over. The viewer still waits 2.5 s, for reloads and older senders.
- A mute button in a tile's caption took the first Tab stop from Show screen. It is now last in the tile.
