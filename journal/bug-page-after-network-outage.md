# A page showed an old slide as live, or stayed disconnected, after an outage of its network

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** After 6 s without Wi-Fi, an old slide was live for 2.4 s. After 12 s, a page stayed disconnected for 34 s in Chromium and 602 s in Firefox.

**Cause.** Each TCP connection resumes at its own time, and the state confirmed a picture whose connection had not. A page that only receives never learns that the station has ended a connection.

**Fix.** After 1 s without a state the page replaces its picture connections, and none confirms a picture before its first message. After 3 s it probes the station, and replaces the state and audio connections if they stay silent although it answers. Replacing them without the probe would risk the lease of a station that was only paused.

**Test.** The first two cases of `tests/browser/connections.test.js`.
