//! Several seminars in a row, between whole stations with disks, outages and shutdowns.

mod choice;
mod ends;
mod indistinguishable_runs;
mod lifetime;
mod migration;
mod network;
mod ordering;
mod random_histories;
mod stale_stations;
mod storage;
mod students;
mod titles;
mod wall_clocks;
