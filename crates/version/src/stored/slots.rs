//! The slots that a version's segments and runs lie in.
//!
//! Query nodes choose owners for the slots, in their order, and not for the parts. A slot outlives its
//! parts and keeps its size, and new slots go last. So parts come and go without moving any other.

use std::collections::HashMap;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

/// A slot takes no part that is this many times smaller, so that few parts share their owners.
const MOST_SHARERS: u64 = 4;
/// One in so many of a part's bytes or rows may exceed the room in its slot.
const OVERFLOW_ONE_IN: u64 = 4;

/// The slots of one kind of part.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots {
    /// The oldest first.
    pub list: Vec<Slot>,
    /// How many at its start were made together.
    pub founding: usize,
}

/// Room for one part, or for a few smaller ones.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// What the nodes rank for.
    pub name: ObjectId,
    /// The weight of the part that it was made for.
    pub size: u64,
    /// The parts that are in it.
    pub parts: Vec<ObjectId>,
}

impl Slots {
    /// The slots of a later version, which has these `parts` with their weights.
    ///
    /// Empty slots leave their owners with less than the others. So all slots are made anew when the
    /// parts that stay would fill under half of them, as after most of a table was written or deleted.
    pub fn after(&self, parts: &[(ObjectId, u64)]) -> Self {
        let mut unplaced: HashMap<_, _> = parts.iter().copied().collect();
        let (mut next, mut filled) = (self.clone(), vec![0u64; self.list.len()]);
        for (slot, filled) in next.list.iter_mut().zip(&mut filled) {
            slot.parts.retain(|part| {
                let weight = unplaced.remove(part);
                weight.inspect(|it| *filled = filled.saturating_add(*it)).is_some()
            });
        }
        let staying: u128 = filled.iter().copied().map(u128::from).sum();
        if staying == 0 {
            return self.founded_anew(parts);
        }
        for &(id, weight) in parts.iter().filter(|(id, _)| unplaced.remove(id).is_some()) {
            match self.best_fit(&filled, weight) {
                Some(slot) => {
                    next.list[slot].parts.push(id);
                    filled[slot] = filled[slot].saturating_add(weight);
                }
                None => next.list.push(Slot { name: id, size: weight, parts: vec![id] }),
            }
        }
        let sizes: u128 = next.list.iter().map(|slot| u128::from(slot.size)).sum();
        if sizes > 2 * staying { self.founded_anew(parts) } else { next }
    }

    /// The index of each part's slot.
    pub fn by_part(&self) -> HashMap<ObjectId, usize> {
        let slots = self.list.iter().enumerate();
        slots.flat_map(|(index, slot)| slot.parts.iter().map(move |part| (*part, index))).collect()
    }

    /// The slot whose room is closest to `weight`, if any takes such a part.
    fn best_fit(&self, filled: &[u64], weight: u64) -> Option<usize> {
        let room = |slot: usize| self.list[slot].size.saturating_sub(filled[slot]);
        let takes_it = |slot: &usize| {
            room(*slot) >= weight - weight / OVERFLOW_ONE_IN
                && self.list[*slot].size / MOST_SHARERS <= weight
        };
        (0..self.list.len()).filter(takes_it).min_by_key(|slot| room(*slot).abs_diff(weight))
    }

    /// A slot for each of the `parts`. The first part of an old slot takes its name along, and so most keep their owners.
    fn founded_anew(&self, parts: &[(ObjectId, u64)]) -> Self {
        let names: HashMap<_, _> =
            self.list.iter().filter_map(|slot| Some((*slot.parts.first()?, slot.name))).collect();
        let slot = |&(id, size): &(ObjectId, u64)| Slot {
            name: *names.get(&id).unwrap_or(&id),
            size,
            parts: vec![id],
        };
        let list = parts.iter().unique_by(|(id, _)| *id).map(slot).collect_vec();
        Self { founding: list.len(), list }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts(weights: &[(u32, u64)]) -> Vec<(ObjectId, u64)> {
        weights.iter().map(|(number, weight)| (ObjectId::derived(number), *weight)).collect()
    }

    fn slots_of(slots: &Slots, parts: &[(ObjectId, u64)]) -> Vec<usize> {
        parts.iter().map(|(id, _)| slots.by_part()[id]).collect()
    }

    #[test]
    fn a_new_part_takes_the_room_that_fits_it_best_or_else_a_new_slot() {
        let first = Slots::default().after(&parts(&[(0, 90), (1, 9000), (2, 1200), (3, 400)]));
        let later = parts(&[(1, 9000), (4, 450), (5, 600), (6, 10), (7, 600), (8, 600)]);
        let slots = first.after(&later);
        assert_eq!(slots_of(&slots, &later), [1, 3, 2, 4, 2, 5]);
        assert_eq!((slots.founding, &slots.after(&later)), (4, &slots));
    }

    #[test]
    fn slots_are_made_anew_when_most_of_a_table_comes_or_goes() {
        let equal = |numbers: std::ops::Range<u32>| parts(&numbers.map(|it| (it, 7)).collect_vec());
        let first = Slots::default().after(&equal(0..10));
        for (numbers, founding) in [(0..20, 10), (0..21, 21), (5..10, 10), (6..10, 4), (0..0, 0)] {
            assert_eq!(first.after(&equal(numbers)).founding, founding);
        }
    }

    #[test]
    fn slots_stay_few_while_parts_of_any_size_come_and_go() {
        let (mut random, mut slots) = (fastrand::Rng::with_seed(1), Slots::default());
        let mut live = parts(&[(0, 1 << 40); 41]);
        for number in 1..20_000 {
            live[random.usize(1..41)] = (ObjectId::derived(number), random.u64(1..32).pow(4));
            slots = slots.after(&live);
            assert!(live.iter().all(|(id, _)| slots.list.iter().any(|it| it.parts.contains(id))));
        }
        assert!(slots.list.len() < 160, "{}", slots.list.len());
    }
}
