//! Bodies of audio, video and screen packets.
