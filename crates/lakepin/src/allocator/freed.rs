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
/// A thread looks at them each time that it has freed this much.
const LOOK_EVERY_BYTES: usize = 8 << 20;

thread_local! {
    static FREED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Its lock lets one thread look at a time. Nobody waits for it, since that would allocate.
static MOST_USED_BYTES: Mutex<usize> = Mutex::new(0);

/// Counts `bytes` that this thread is about to free.
#[inline]
pub fn note(bytes: usize) {
    FREED_BYTES.set(FREED_BYTES.get() + bytes);
    if FREED_BYTES.get() >= LOOK_EVERY_BYTES {
        FREED_BYTES.set(0);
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
        control::<()>(c"arena.4096.purge", None, None);
    }
}

fn read(name: &CStr) -> usize {
    let mut value = 0;
    control(name, Some(&mut value), None);
    value
}

/// Gets the `old` value of an integer setting, gives it a `new` one, or with neither runs a command.
fn control<T>(name: &CStr, old: Option<&mut T>, new: Option<&mut T>) {
    let pointer = |value: Option<&mut T>| value.map_or(null_mut(), |it| (&raw mut *it).cast());
    let mut size = size_of::<T>();
    let old_size = if old.is_some() { &raw mut size } else { null_mut() };
    let new_size = if new.is_some() { size_of::<T>() } else { 0 };
    // SAFETY: each pointer is null or valid for the size beside it, which jemalloc stays within.
    unsafe { mallctl(name.as_ptr(), pointer(old), old_size, pointer(new), new_size) };
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    /// Each thread lives until the next has ended, and so they have different arenas.
    fn use_and_free(bytes: usize, threads: usize) {
        const BLOCK_BYTES: usize = 64 << 10;
        let block = |_| black_box(Vec::<u8>::with_capacity(BLOCK_BYTES));
        let mut blocks: Vec<_> = (0..bytes / BLOCK_BYTES).map(block).collect();
        // Some stay, or the rest would join into one run, which jemalloc gives back by itself.
        let mut count = 0..;
        blocks.retain(|_| count.next().unwrap() % 256 == 0);
        if threads > 1 {
            std::thread::spawn(move || use_and_free(bytes, threads - 1)).join().unwrap();
        }
    }

    #[test]
    fn what_one_thread_after_another_has_freed_does_not_add_up() {
        use_and_free(4 * SPARE_BYTES, 8);
        control(c"epoch", None, Some(&mut 1u64));
        let page_bytes = read(c"arenas.page");
        assert!(page_bytes * read(c"stats.arenas.4096.pactive") > 0);
        assert!(page_bytes * read(c"stats.arenas.4096.pdirty") < 7 * SPARE_BYTES);
    }
}
