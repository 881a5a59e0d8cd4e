//! Vectors of one length: in memory while that is granted, and beyond that in a temporary file.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// Memory is taken in chunks of about this size.
const CHUNK_BYTES: usize = 1 << 20;

/// A place on a [`VectorSlots`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Slot(pub(crate) u32);

/// Holds vectors until their slots are freed.
pub struct VectorSlots {
    dimensions: usize,
    may_grow: Box<dyn FnMut(usize) -> bool + Send + Sync>,
    chunks: Vec<Vec<f32>>,
    /// Has the slots after those of the chunks, which then grow no more.
    file: Option<File>,
    slots: u32,
    /// The freed slots in memory, and those in the file.
    free: [Vec<Slot>; 2],
}

impl VectorSlots {
    /// `may_grow` is asked before so many more bytes of memory are taken.
    pub fn new(
        dimensions: usize,
        may_grow: impl FnMut(usize) -> bool + Send + Sync + 'static,
    ) -> Self {
        let (chunks, file, slots, free) = Default::default();
        Self { dimensions, may_grow: Box::new(may_grow), chunks, file, slots, free }
    }

    /// Takes a `vector` of its length.
    pub fn put(&mut self, vector: &[f32]) -> io::Result<Slot> {
        let slot = match self.free.iter_mut().find_map(Vec::pop) {
            Some(slot) => slot,
            None => self.new_slot()?,
        };
        match self.locate(slot) {
            Ok((chunk, start)) => {
                self.chunks[chunk][start..][..vector.len()].copy_from_slice(vector)
            }
            Err((file, offset)) => file.write_all_at(bytemuck::cast_slice(vector), offset)?,
        }
        Ok(slot)
    }

    /// Lets another vector have the `slot`.
    pub fn free(&mut self, slot: Slot) {
        self.free[usize::from(self.locate(slot).is_err())].push(slot);
    }

    pub(crate) fn get(&self, slot: Slot) -> io::Result<Cow<'_, [f32]>> {
        match self.locate(slot) {
            Ok((chunk, start)) => Ok(self.chunks[chunk][start..][..self.dimensions].into()),
            Err((file, offset)) => {
                let mut vector = vec![0.0; self.dimensions];
                file.read_exact_at(bytemuck::cast_slice_mut(&mut vector), offset)?;
                Ok(vector.into())
            }
        }
    }

    pub(crate) fn dimensions(&self) -> usize {
        self.dimensions
    }

    /// At most so many of the slots that have been used, evenly spread.
    pub(crate) fn sample(&self, most: usize) -> impl Iterator<Item = Slot> + use<> {
        (0..self.slots).step_by((self.slots as usize).div_ceil(most).max(1)).map(Slot)
    }

    fn chunk_slots(&self) -> usize {
        CHUNK_BYTES.div_ceil(self.dimensions * size_of::<f32>())
    }

    fn new_slot(&mut self) -> io::Result<Slot> {
        if self.file.is_none() && self.slots as usize == self.chunks.len() * self.chunk_slots() {
            let values = self.chunk_slots() * self.dimensions;
            match (self.may_grow)(values * size_of::<f32>()) {
                true => self.chunks.push(vec![0.0; values]),
                false => self.file = Some(tempfile::tempfile()?),
            }
        }
        self.slots += 1;
        Ok(Slot(self.slots - 1))
    }

    /// A slot's chunk and its start there, or else the file and its offset there.
    fn locate(&self, Slot(slot): Slot) -> Result<(usize, usize), (&File, u64)> {
        let (slot, chunk_slots) = (slot as usize, self.chunk_slots());
        match self.file.as_ref().zip(slot.checked_sub(self.chunks.len() * chunk_slots)) {
            Some((file, beyond)) => {
                Err((file, (beyond * self.dimensions * size_of::<f32>()) as u64))
            }
            None => Ok((slot / chunk_slots, slot % chunk_slots * self.dimensions)),
        }
    }
}
