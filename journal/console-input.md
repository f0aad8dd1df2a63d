# Guarding the console against slips

## Problem

Using 0.2.0 as a lecturer would, ordinary gestures went on air, went off air, unmuted or discarded: a label typed into no
field, Space after a click on Slides, a double tap on a prompt that vanished, a mute that another tab's next command undid.
Each control handled its own input, and each tab sent its own idea of the whole source list.

## Options

| Fault | Rejected | Chosen |
|---|---|---|
| Words run shortcuts | Only focusing the label field: a field can still vanish in the middle of a word, and "Rate" releases the floor with its first letter. A modifier on every key, or a confirmation: both break the documented keys. | A letter that changes something waits 500 ms, and a following letter cancels it. The price is that a mute by key takes 500 ms; the button is immediate. |
| Q cannot close the panel that it opened | Not focusing the field: Q followed by a question is the common use. | A second Q is held for 500 ms, and becomes text if a word follows. |
| Double activation | Disabling each button until the station answers: that takes a few milliseconds, and the second click often lands on another button. | One listener drops a click near the last one in time and position, or on a button that has just replaced another under the pointer. |
| Done has no undo | Delaying the dismissal: the queue would differ between the presenter and the campuses, and a closed tab would lose it. | The question stays readable under the queue. Reopening it would need a change to the protocol. |
| Mute | A flag in the station: a restart loses it. | During a request the station's source list is the only record, and tabs send `add` or `remove`. Local storage follows it, and seeds the next request. |
| The title leaves with its presenter | The new presenter's page copies it: that fails without a page. Inheriting the whole description: up to 64 kB would delay the queue after each hand-over. | The new presenter's station announces the title, of at most 256 bytes. |

The 500 ms is the usual double-click interval. No other value was tried. Someone who types slower than two letters
a second, and starts with a shortcut, still runs it. Until the second letter, that input equals a shortcut, so any timeout only moves the limit and delays every mute.
Undoing the shortcut when more letters follow would switch a muted microphone on without a user's choice.

## Wrong guesses

- Moving a lost focus to the list of speakers fixed Enter, Tab, Enter for a viewer. For a presenter, the list's first button
  can be Make presenter. The focus now goes to the tile that left the stage.
- The tests, which open one tab after another, found a fault that no one had listed: a new tab that opened slides within 7 s of
  another one closing went off air with the old tab's lease. A tab that adds a source now owns the request too.
- Firefox was going to get a refusal. It lacks only `MediaStreamTrackProcessor`, which an audio worklet and a timer replace.
