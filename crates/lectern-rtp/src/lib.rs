//! Plain RTP, RTCP and SDP for studio equipment.
