//! Counts the memory that a thread holds, so that a computation pays for all that it allocates.
//!
//! The program's allocator reports every block. [`go_on`](crate::go_on) then has the running
//! computation pay for what it has come to hold, so no search needs to know the size of its buffers.
//! One that is about to make a large buffer in one step says so first, by [`make_room`].

use std::cell::Cell;

use crate::Result;

/// Pays for what this thread holds, and for so many bytes that it is about to allocate.
pub type Payer = fn(usize) -> Result<()>;

thread_local! {
    static HELD_BYTES: Cell<isize> = const { Cell::new(0) };
    static PAYER: Cell<Payer> = const { Cell::new(|_| Ok(())) };
}

/// Notes that this thread has allocated so many `bytes`, or has taken them over from a cache.
#[inline]
pub fn note_taken(bytes: usize) {
    HELD_BYTES.set(HELD_BYTES.get().wrapping_add_unsigned(bytes));
}

/// Notes that this thread has freed so many `bytes`, or has handed them to a cache.
#[inline]
pub fn note_given(bytes: usize) {
    HELD_BYTES.set(HELD_BYTES.get().wrapping_sub_unsigned(bytes));
}

/// What this thread has taken less what it has given. Only its changes mean anything.
pub fn held_bytes() -> isize {
    HELD_BYTES.get()
}

/// Has [`make_room`] ask `payer` on this thread.
pub fn paid_by(payer: Payer) {
    PAYER.set(payer);
}

/// Comes right before so many `bytes` are allocated. It is [`Error::NoRoom`](crate::Error::NoRoom) if the running
/// computation may not hold them beside all that it has.
pub fn make_room(bytes: usize) -> Result<()> {
    PAYER.get()(bytes)
}

/// So many `copies` of a `value`, if there is room.
pub fn filled<T: Clone>(value: T, copies: usize) -> Result<Vec<T>> {
    make_room(copies * size_of::<T>()).map(|()| vec![value; copies])
}

/// Lets `items` take so many `more` without growing, if there is room.
pub fn reserve<T>(items: &mut Vec<T>, more: usize) -> Result<()> {
    if items.capacity() - items.len() < more {
        let capacity = (items.len() + more).max(2 * items.capacity());
        make_room(capacity * size_of::<T>())?;
        items.reserve_exact(capacity - items.len());
    }
    Ok(())
}
