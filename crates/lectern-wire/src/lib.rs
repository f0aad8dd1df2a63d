//! On-air packet formats and encryption.
