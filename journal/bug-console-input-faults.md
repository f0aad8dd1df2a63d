# Smaller faults of the presenter's page

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Space often did not start a clip. A truncated clip stopped without a notice. The pointer vanished when the downlink returned. A pause of the station dropped the focus areas. A listening station's keys turned its own deck. Slides opened without reception asked for the role.

**Cause.** In that order: Space needed the focus on a player that was not in the page yet. The player's error had no handler. Another speaker was heard before the own echo, and took the stage. Areas were restored only for a new process. The own deck's tools were shown off air. An unheard presenter was taken for none.

**Fix.** Space controls a clip unless a control has the focus. An error ends the clip with a notice. A presenter's stage waits for its own screen. Areas are restored for every new grant. The tools are hidden while the station only listens to another screen. The role is not requested without reception.

**Test.** One case each in `tests/browser/sources.test.js`.
