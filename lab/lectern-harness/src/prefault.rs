//! Makes the memory that a run will use cheap to fault in.

use std::hint::black_box;
use std::thread;

const PAGE_BYTES: usize = 4096;
/// One page stays allocated for each block of this size that is freed.
const BLOCK_BYTES: usize = 128 * PAGE_BYTES;
const THREAD_MIB: u64 = 512;

/// Pages that keep the free memory between them mapped by the hypervisor.
///
/// A virtual machine's first access to a page can cost ten times a later one. All stations fill
/// their buffers when media begins, and those faults stall them for hundreds of milliseconds. A
/// guest returns only free blocks of 2 MiB to its hypervisor and allocates from smaller ones first,
/// so the stations get the pages that were touched here.
pub struct PrefaultedMemory {
    _retained_pages: Vec<Vec<u8>>,
}

impl PrefaultedMemory {
    /// Touches `memory_mib` of memory and frees all but 1% of it.
    pub fn new(memory_mib: u64) -> Self {
        let thread_count = memory_mib.div_ceil(THREAD_MIB);
        let (_freed_pages, _retained_pages): (Vec<_>, _) = thread::scope(|scope| {
            let threads: Vec<_> = (0..thread_count)
                .map(|_| scope.spawn(|| touch_pages(((memory_mib / thread_count) << 20) as usize)))
                .collect();
            threads.into_iter().flat_map(|thread| thread.join()).unzip()
        });
        Self { _retained_pages }
    }
}

/// Returns a buffer of `byte_count` and a small one, with their physical pages interleaved.
fn touch_pages(byte_count: usize) -> (Vec<u8>, Vec<u8>) {
    let mut freed = vec![0; byte_count];
    let mut retained = vec![0; byte_count / BLOCK_BYTES * PAGE_BYTES];
    for (block, retained_page) in freed
        .chunks_mut(BLOCK_BYTES)
        .zip(retained.chunks_mut(PAGE_BYTES))
    {
        for page in block.chunks_mut(PAGE_BYTES).chain([retained_page]) {
            page[0] = 1;
        }
    }
    black_box((freed, retained))
}
