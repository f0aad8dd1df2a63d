//! A local seminar with a page that injects faults.
