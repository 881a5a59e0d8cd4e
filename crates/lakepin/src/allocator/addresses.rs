//! Under a limit on addresses, such as `ulimit -d` or `ulimit -v`, maps little more than is in use.
//!
//! By itself jemalloc keeps every address that it has used, and glibc maps 64 MiB for each thread that
//! calls its `malloc`. That is quicker, and costs nothing unless addresses are limited.

use std::ffi::{CStr, c_uint, c_void};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use tikv_jemalloc_sys::extent_hooks_t;

use super::freed::control;

/// Each hole between used pages costs a mapping, and Linux allows a process 65,530 of those.
const MOST_HOLES: u64 = 32 << 10;
const HOOKS_OF_ARENAS: [&CStr; 4] = [
    c"arena.0.extent_hooks",
    c"arena.1.extent_hooks",
    c"arena.2.extent_hooks",
    c"arena.3.extent_hooks",
];

static SHORTEST_HOLE_BYTES: OnceLock<u64> = OnceLock::new();

/// jemalloc reads its options in a constructor, which this one precedes.
// SAFETY: that section holds the functions that run before `main`, in the order of their numbers.
#[unsafe(link_section = ".init_array.00101")]
#[used]
static BEFORE_JEMALLOC: extern "C" fn() = fit_into_limit;

extern "C" fn fit_into_limit() {
    let Some(limit) = super::address_limit() else { return };
    SHORTEST_HOLE_BYTES.get_or_init(|| limit / MOST_HOLES);
    // A thread that has been refused addresses could not wait for a background thread's purge.
    super::OPTIONS.store(options!(",thp:always,retain:false,background_thread:false"), Relaxed);
    // SAFETY: it takes only integers, and no other thread runs yet.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1)
    };
    let mut usual = std::ptr::null::<extent_hooks_t>();
    control(HOOKS_OF_ARENAS[0], Some(&mut usual), None);
    // SAFETY: unless it is null, it points to jemalloc's own hooks, which are static.
    let Some(&usual) = (unsafe { usual.as_ref() }) else { return };
    let mut hooks = Box::into_raw(Box::new(extent_hooks_t { dalloc: Some(unmap), ..usual }));
    HOOKS_OF_ARENAS.iter().for_each(|name| control(name, None, Some(&mut hooks)));
}

/// Is offered the pages that jemalloc gives back. If this returns true, it keeps their addresses.
unsafe extern "C" fn unmap(
    _: *mut extent_hooks_t,
    start: *mut c_void,
    bytes: usize,
    _: bool,
    _: c_uint,
) -> bool {
    let is_long = SHORTEST_HOLE_BYTES.get().is_some_and(|least| bytes as u64 >= *least);
    // SAFETY: jemalloc has mapped these pages, and no longer uses them.
    !is_long || unsafe { libc::munmap(start, bytes) } != 0
}
