//! Plays scenarios in virtual time and generates random fault scenarios.
