//! Erasure code over GF(256).
