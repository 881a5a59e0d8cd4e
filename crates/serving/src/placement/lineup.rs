//! What a placement is made for: slots, which get the owners, and the parts that lie in them.

use lakepin_blocks::ObjectId;

/// The parts of one kind in one version, and their slots.
///
/// A slot's owners follow from the members, the founding slots and the slots before it. They stay
/// while slots are appended, and whichever parts lie in them.
pub struct Lineup {
    /// The name and size of each slot.
    pub slots: Vec<(ObjectId, u64)>,
    /// How many at their start are balanced as a whole, which a change of the members disturbs least.
    pub founding: usize,
    /// The id of each part, and the index of its slot.
    pub parts: Vec<(ObjectId, usize)>,
}

impl Lineup {
    /// A founding slot for each of the `parts`, with its weight. Another list may move a tenth of them.
    pub fn of(parts: &[(ObjectId, u64)]) -> Self {
        let own_slots = parts.iter().enumerate().map(|(slot, (id, _))| (*id, slot)).collect();
        Self { slots: parts.to_vec(), founding: parts.len(), parts: own_slots }
    }
}
