//! Bounds the freed pages that jemalloc keeps.
//!
//! It keeps them for a minute in the arena that freed them, where other arenas and larger blocks cannot
//! use them. A process would thus grow to several times the most that it ever held at once.

use std::cell::Cell;
use std::ffi::CStr;
use std::ptr::null_mut;

use parking_lot::Mutex;
use tikv_jemalloc_sys::mallctl;

/// Freed pages may take the process this far beyond the most that it has had in use.
const SPARE_BYTES: usize = 256 << 20;
/// A thread looks at them each time that it has allocated this much.
const LOOK_EVERY_BYTES: usize = 8 << 20;

thread_local! {
    static TAKEN_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Its lock lets one thread look at a time. Nobody waits for it, since that would allocate.
static MOST_USED_BYTES: Mutex<usize> = Mutex::new(0);

/// Counts `bytes` that this thread has just allocated.
#[inline]
pub fn note_growth(bytes: usize) {
    TAKEN_BYTES.set(TAKEN_BYTES.get().saturating_add(bytes));
    if TAKEN_BYTES.get() >= LOOK_EVERY_BYTES {
        TAKEN_BYTES.set(0);
        give_back_surplus();
    }
}

#[cold]
fn give_back_surplus() {
    let Some(mut most_used) = MOST_USED_BYTES.try_lock() else { return };
    // A new epoch brings the figures up to date, and arena 4096 stands for all of them.
    control(c"epoch", None, Some(&mut 1u64));
    let page_bytes = read(c"arenas.page");
    let used = read(c"stats.arenas.4096.pactive") * page_bytes;
    let kept = read(c"stats.arenas.4096.pdirty") * page_bytes;
    *most_used = used.max(*most_used);
    if used + kept > *most_used + SPARE_BYTES {
        give_back_all();
    }
}

/// Gives back all freed pages. Their addresses then join those around them, for blocks of any size.
#[cold]
pub fn give_back_all() {
    // jemalloc skips an arena that another thread is purging. This kind of lock never allocates.
    static PURGING: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let _alone = PURGING.lock();
    control::<()>(c"arena.4096.purge", None, None);
}

fn read(name: &CStr) -> usize {
    let mut value = 0;
    control(name, Some(&mut value), None);
    value
}

/// Gets the `old` value of a setting, gives it a `new` one, or with neither runs a command.
pub fn control<T>(name: &CStr, old: Option<&mut T>, new: Option<&mut T>) {
    let pointer = |value: Option<&mut T>| value.map_or(null_mut(), |it| (&raw mut *it).cast());
    let mut size = size_of::<T>();
    let old_size = if old.is_some() { &raw mut size } else { null_mut() };
    let new_size = if new.is_some() { size_of::<T>() } else { 0 };
    // SAFETY: each pointer is null or valid for the size beside it, which jemalloc stays within.
    unsafe { mallctl(name.as_ptr(), pointer(old), old_size, pointer(new), new_size) };
}
