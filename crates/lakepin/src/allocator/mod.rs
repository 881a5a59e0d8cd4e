//! The process's allocator.

/// Each arena keeps its own freed pages for a while, and by default there are four a core. A query
/// on a large segment takes tens of megabytes, which by default come as new pages every time. Freed
/// pages stay for a minute, since a virtual machine takes about a millisecond to get a huge one back.
/// By default a thread's cache is trimmed many times a query, of the very blocks that the next one needs.
macro_rules! options {
    ($more:literal) => {
        concat!(
            "narenas:4,dirty_decay_ms:60000,tcache_gc_incr_bytes:4194304,",
            "oversize_threshold:134217728,calloc_madvise_threshold:134217728",
            $more,
            "\0"
        )
        .as_ptr()
        .cast_mut()
    };
}

#[cfg(target_os = "linux")]
mod addresses;
mod freed;

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicPtr;

use lakepin_blocks::heap;
use rlimit::Resource;
use tikv_jemalloc_sys::{
    MALLOCX_ALIGN, MALLOCX_ARENA, MALLOCX_TCACHE_NONE, MALLOCX_ZERO, mallocx, rallocx,
};
use tikv_jemallocator::Jemalloc;

/// jemalloc's largest size that shares pages with others, and so could not grow in place.
const SMALL_BYTES: usize = 14 << 10;
/// Blocks from this size on share one arena, so that any thread can use the pages that another has freed.
const LARGE_BYTES: usize = 128 << 10;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

// SAFETY: jemalloc declares this symbol weak, as a pointer to a C string, for programs to define.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: AtomicPtr<u8> =
    AtomicPtr::new(if cfg!(target_os = "linux") { options!(",thp:always") } else { options!("") });

/// The bytes that `ulimit -d` or `ulimit -v` allow, if either is set.
pub fn address_limit() -> Option<u64> {
    let limits = [Resource::DATA, Resource::AS].into_iter().flat_map(Resource::get_soft);
    limits.filter(|limit| *limit != rlimit::INFINITY).min()
}

/// jemalloc, which has a short path only for plain allocating and freeing. Small blocks are zeroed and
/// moved with those two. It tells [`heap`] of every block.
struct Allocator;

// SAFETY: every block comes from jemalloc, and goes back to it with the layout that it was given.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let large = |flags| unsafe { mallocx(layout.size(), flags) };
        let block = match layout.size() {
            LARGE_BYTES.. => large(as_large(layout)).cast(),
            _ => unsafe { Jemalloc.alloc(layout) },
        };
        heap::note_taken(layout.size());
        freed::note_growth(layout.size());
        or_from_freed(block, layout, large)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        heap::note_given(layout.size());
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let large = |flags| unsafe { mallocx(layout.size(), flags | MALLOCX_ZERO) };
        let block = match layout.size() {
            ..=SMALL_BYTES => unsafe { Plain.alloc_zeroed(layout) },
            LARGE_BYTES.. => large(as_large(layout)).cast(),
            _ => unsafe { Jemalloc.alloc_zeroed(layout) },
        };
        heap::note_taken(layout.size());
        freed::note_growth(layout.size());
        or_from_freed(block, layout, large)
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let large = |flags| unsafe { rallocx(block.cast(), size, flags) };
        let moved = match layout.size() {
            _ if size >= LARGE_BYTES => large(as_large(layout)).cast(),
            ..=SMALL_BYTES => unsafe { Plain.realloc(block, layout, size) },
            _ => unsafe { Jemalloc.realloc(block, layout, size) },
        };
        heap::note_given(layout.size());
        heap::note_taken(size);
        freed::note_growth(size);
        or_from_freed(moved, layout, large)
    }
}

/// jemalloc's flags for a large block.
fn as_large(layout: Layout) -> c_int {
    MALLOCX_ARENA(0) | MALLOCX_TCACHE_NONE | MALLOCX_ALIGN(layout.align())
}

/// The `block`, unless the system has refused more addresses, as under `ulimit -d`. The arena of `large`
/// blocks then usually has many that are not in use, but cut up by the pages that it keeps.
#[inline]
fn or_from_freed(
    block: *mut u8,
    layout: Layout,
    large: impl FnOnce(c_int) -> *mut c_void,
) -> *mut u8 {
    if !block.is_null() {
        return block;
    }
    freed::give_back_all();
    large(as_large(layout)).cast()
}

/// Has the trait's own ways to zero and to move.
struct Plain;

// SAFETY: as above.
unsafe impl GlobalAlloc for Plain {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}
