//! Process runner, simulator and demo.
