//! Measures the CPU time and the heap of the calling thread.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    /// The present and the peak size of this thread's allocations.
    static HEAP_BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn add_heap_bytes(change: isize) {
    let (present, peak) = HEAP_BYTES.get();
    HEAP_BYTES.set((present + change, peak.max(present + change)));
}

// SAFETY: both methods pass their arguments unchanged to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add_heap_bytes(layout.size() as isize);
        // SAFETY: the caller upholds the contract of `GlobalAlloc::alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        add_heap_bytes(-(layout.size() as isize));
        // SAFETY: the caller upholds the contract of `GlobalAlloc::dealloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns the peak of the heap's growth since the last call, in bytes.
pub fn take_peak_heap_bytes() -> isize {
    HEAP_BYTES.replace((0, 0)).1
}

/// Calls `function` without counting what it allocates and frees, which stands for a disk.
pub fn exclude_allocations<T>(function: impl FnOnce() -> T) -> T {
    let previous = HEAP_BYTES.get();
    let result = function();
    HEAP_BYTES.set(previous);
    result
}

/// Returns the CPU time of this thread in seconds.
pub fn read_cpu_time_s() -> f64 {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is valid for the write.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}
