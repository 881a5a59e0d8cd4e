//! Shares out a node's disk and memory, the most needed first.

use std::cmp::Reverse;
use std::time::Instant;

use super::Asked;
use crate::placement::Standing;

/// How much of the disk parts may fill. Queries stall if they come to need one that is missing.
const PARTS_PERCENT: u64 = 99;
/// How much of the disk may be filled ahead of time with anything else. The rest is for what queries
/// turn out to need.
const OTHERS_PERCENT: u64 = 96;
/// How much of the disk the narrow columns of one role may take.
const COLUMNS_PERCENT: u64 = 24;
/// So many calls in a second may be chance, and displace no copy.
const CHANCE_CALLS: u64 = 4;
/// A part with this share of a node's calls is busy.
const BUSY_SHARE: f64 = 0.25;

/// What a node is to a part or a data file. An earlier role has the better claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// It is the first owner, and has the part or is being waited for.
    Answers,
    /// It is being asked, since the nodes before it on the route are cold, slow or away.
    StandsIn,
    /// It is or will be the first owner, and the former one answers until it has the part.
    TakesOver,
    /// It will be the first owner of a merge that is announced.
    WillAnswer,
    /// It shares the owners' work while it is warm, since they would have too much to do.
    Replicates,
    /// It has no use for this itself, but its peers copy it from here.
    Supplies,
    /// It is another owner of a new part, and has the room to take turns with the first.
    JoinsIn,
    /// It is another owner.
    StandsBy,
    /// It will be another owner of a merge that is announced.
    WillStandBy,
    /// It has a copy from earlier, which is of use if the owners fail.
    HasCopy,
}

/// When a part is served.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Tense {
    /// In the version that queries use, and no newer one is known.
    Current,
    /// Only in the version that queries are about to move to.
    New,
    /// In that version, and in the one that queries have yet to leave.
    Staying,
    /// Only until queries move to that version.
    Leaving,
    /// In some later version, probably.
    Coming,
}

impl Role {
    /// Whether it is for a part that no version has yet.
    pub fn is_future(self) -> bool {
        matches!(self, Self::WillAnswer | Self::WillStandBy)
    }

    /// The role of a node of this `standing` on a part's route, if it has any.
    pub fn of(standing: Standing, tense: Tense, is_asked: bool, has_copy: bool) -> Option<Self> {
        use Standing::{First, Owner};
        match (tense, standing) {
            (Tense::Coming, First) => Some(Self::WillAnswer),
            (Tense::Coming, Owner) => Some(Self::WillStandBy),
            (Tense::New, First) => Some(Self::Answers),
            (Tense::Current | Tense::Leaving, First) if is_asked || has_copy => Some(Self::Answers),
            _ if is_asked => Some(Self::StandsIn),
            (_, First) => Some(Self::TakesOver),
            (Tense::Current | Tense::New | Tense::Staying, Owner) => Some(Self::StandsBy),
            _ => has_copy.then_some(Self::HasCopy),
        }
    }

    /// The same for a part with these `spare` calls, on a node that takes `all_calls_per_second`. A former owner
    /// keeps a copy that has much of its work, which would otherwise all go to an owner that may be as busy.
    /// If it kept every copy in use, two nodes could each hold the room that the other waits for.
    pub fn sharing(self, spare: Option<&Asked>, all_calls_per_second: f64, now: Instant) -> Self {
        let is_busy = |calls: &Asked| {
            calls.is_relied_on(now)
                && calls.calls_per_second(now) > BUSY_SHARE * all_calls_per_second
        };
        if spare.is_some_and(is_busy) { self.min(Self::StandsBy) } else { self }
    }

    /// A node's `role`, but at least a second owner's if it `is_receiver` of a new part. If it `is_next`,
    /// since the nodes before it are silent, the part would go ahead cold without it. If it `takes_turns`,
    /// the part displaces an older spare copy, whose room comes back with the next version.
    pub fn of_receiver(
        role: Option<Self>,
        tense: Tense,
        (is_receiver, takes_turns): (bool, bool),
        is_next: impl FnOnce() -> bool,
    ) -> Option<Self> {
        match is_receiver && tense == Tense::New {
            true if is_next() => Some(Self::Answers),
            true if takes_turns => role.into_iter().chain([Self::JoinsIn]).min(),
            receives => role.into_iter().chain(receives.then_some(Self::StandsBy)).min(),
        }
    }

    /// The role for the row map of a part that has this one. A part is asked about whether or not its row map
    /// is at hand, so that goes before all spare copies. A map that `is_served` stays until queries have left it.
    pub fn of_row_map(self, is_served: bool) -> Self {
        match self {
            Self::StandsBy => Self::JoinsIn,
            Self::HasCopy if is_served => Self::JoinsIn,
            _ => self,
        }
    }

    /// The role for a further copy of a part, which has owners of its own. Only those hold it.
    pub fn of_further_copy(standing: Standing, tense: Tense) -> Option<Self> {
        let role = if tense == Tense::Coming { Self::WillAnswer } else { Self::Replicates };
        (standing != Standing::Other).then_some(role)
    }
}

/// What a want would hold, and where.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Holding {
    /// A part of the index, on the disk. It is of use only whole.
    Part,
    /// The narrow columns of some data files, on the disk.
    Columns,
    /// The page maps of some data files, in memory.
    PageMaps,
}

/// Something that a node has a use for.
#[derive(Debug, Clone, Copy)]
pub struct Want {
    /// What it is.
    pub holding: Holding,
    /// Why the node wants it.
    pub role: Role,
    /// The size of all of it.
    pub bytes: u64,
    /// Whether queries have used it here in the last minutes.
    pub is_in_use: bool,
    /// How often it is being asked about here.
    pub calls_per_second: f64,
    /// Whether the node has some of it already.
    pub is_held: bool,
}

impl Want {
    fn is_part_in_use(&self) -> bool {
        self.holding == Holding::Part && self.role <= Role::StandsIn
    }

    fn is_answered_columns(&self) -> bool {
        (self.holding, self.role) == (Holding::Columns, Role::Answers)
    }
}

/// What a node has room for, in bytes.
#[derive(Debug, Clone, Copy)]
pub struct Budgets {
    /// The disk cache.
    pub disk: u64,
    /// The memory for page maps that are mounted ahead of time.
    pub page_maps: u64,
}

/// The bytes that each of `wants` gets. Within a role, what is in use goes first. Then comes what is
/// held, so that a plan does not undo the last one, and then what is listed first.
///
/// A node that stands in cannot see who else has a copy. But a spare copy gets few calls, and the only
/// one gets all. So there the most asked for go first, and what is held counts double.
pub fn plan(wants: &[Want], budgets: Budgets) -> Vec<u64> {
    // Columns save a query one read, so they give way to the parts in use if most of those fit.
    let in_use: u64 = wants.iter().filter(|it| it.is_part_in_use()).map(|it| it.bytes).sum();
    let parts_first = in_use <= budgets.disk + budgets.disk / 2;
    let mut order: Vec<usize> = (0..wants.len()).collect();
    order.sort_by_key(|index| {
        let want = &wants[*index];
        (!(parts_first && want.is_part_in_use()), claim(want))
    });
    let (mut grants, mut on_disk, mut in_memory) = (vec![0; wants.len()], 0, 0);
    let (disk, mut of_columns) = (|percent| budgets.disk / 100 * percent, [0, 0]);
    for index in order {
        let Want { holding, role, bytes, .. } = wants[index];
        let of_columns = &mut of_columns[usize::from(role == Role::Answers)];
        let (taken, limit) = match (holding, role) {
            (Holding::PageMaps, _) => (&mut in_memory, budgets.page_maps),
            (_, Role::HasCopy) => (&mut on_disk, disk(OTHERS_PERCENT)),
            (Holding::Columns, _) => {
                let limit: u64 = on_disk + disk(COLUMNS_PERCENT) - *of_columns;
                (&mut on_disk, limit.min(disk(PARTS_PERCENT)))
            }
            (Holding::Part, _) => (&mut on_disk, disk(PARTS_PERCENT)),
        };
        let room = limit.saturating_sub(*taken);
        let is_of_use_only_whole =
            holding == Holding::Part || (holding, role) == (Holding::Columns, Role::StandsBy);
        grants[index] = if is_of_use_only_whole && bytes > room { 0 } else { bytes.min(room) };
        *taken += grants[index];
        if holding == Holding::Columns {
            *of_columns += grants[index];
        }
    }
    grants
}

/// How much more of the `disk` parts could take, if queries came to need them, beside these `grants`.
pub fn room_left(wants: &[Want], grants: &[u64], disk: u64) -> u64 {
    let is_in_use = |it: &Want| it.is_part_in_use() || it.is_answered_columns();
    let in_use = wants.iter().zip(grants).filter(|(want, _)| is_in_use(want));
    (disk / 100 * PARTS_PERCENT).saturating_sub(in_use.map(|(_, granted)| granted).sum())
}

/// How much more disk the node would need for all that it owns, beside these `grants`.
pub fn room_lacking(wants: &[Want], grants: &[u64]) -> u64 {
    let is_owned = |it: &Want| !matches!(it.role, Role::Supplies | Role::HasCopy);
    let owned =
        wants.iter().zip(grants).filter(|(it, _)| is_owned(it) && it.holding != Holding::PageMaps);
    owned.map(|(want, granted)| want.bytes - granted).sum()
}

/// The narrow columns that a node answers for come first. Spare ones come before spare parts, since
/// they are an eighth of the bytes and take more CPU time to replace.
fn claim(want: &Want) -> impl Ord + use<> {
    let demand = match want.role {
        Role::StandsIn if want.is_held => 2 * want.calls_per_second as u64 + CHANCE_CALLS,
        Role::StandsIn => want.calls_per_second as u64,
        _ => 0,
    };
    let is_part = want.holding == Holding::Part;
    (
        !want.is_answered_columns(),
        want.role,
        is_part,
        Reverse(demand),
        !want.is_in_use,
        !want.is_held,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGETS: Budgets = Budgets { disk: 1000, page_maps: 50 };

    fn want(holding: Holding, role: Role, bytes: u64) -> Want {
        Want { holding, role, bytes, is_in_use: false, calls_per_second: 0.0, is_held: false }
    }

    /// H831: a compaction gives a spare segment a new row map, while queries still read the old one.
    #[test]
    fn a_full_disk_keeps_both_row_maps_of_a_spare_segment() {
        let held = |role, bytes| Want { is_held: true, ..want(Holding::Part, role, bytes) };
        let role = |tense| Role::of(Standing::Owner, tense, false, true).unwrap();
        let wants = [
            held(Role::Answers, 500),
            held(role(Tense::Staying), 400),
            held(role(Tense::Current), 85),
            want(Holding::Part, role(Tense::Staying).of_row_map(false), 10),
            held(role(Tense::Leaving).of_row_map(true), 10),
        ];
        assert_eq!(plan(&wants, BUDGETS), [500, 400, 0, 10, 10]);
    }

    #[test]
    fn the_most_needed_get_room_and_parts_get_all_or_nothing() {
        let wants = [
            want(Holding::Part, Role::HasCopy, 10),
            want(Holding::Columns, Role::StandsBy, 30),
            want(Holding::Part, Role::StandsBy, 300),
            want(Holding::Part, Role::StandsBy, 100),
            want(Holding::Part, Role::StandsIn, 200),
            want(Holding::Part, Role::Answers, 400),
            want(Holding::Columns, Role::Answers, 500),
            want(Holding::PageMaps, Role::StandsBy, 40),
            want(Holding::PageMaps, Role::Answers, 40),
        ];
        assert_eq!(plan(&wants, BUDGETS), [0, 30, 0, 100, 200, 400, 240, 10, 40]);
        assert_eq!(room_lacking(&wants, &plan(&wants, BUDGETS)), 300 + 260);
    }

    #[test]
    fn a_second_owner_holds_narrow_columns_before_parts() {
        let wants = |bytes| {
            [(Holding::Part, 800), (Holding::Columns, bytes)]
                .map(|(it, bytes)| want(it, Role::StandsBy, bytes))
        };
        assert_eq!(plan(&wants(240), BUDGETS), [0, 240]);
        assert_eq!(plan(&wants(250), BUDGETS), [800, 0]);
    }

    #[test]
    fn a_part_in_use_displaces_an_idle_one_and_no_other() {
        let part = |is_in_use, is_held| Want {
            is_in_use,
            is_held,
            ..want(Holding::Part, Role::Answers, 600)
        };
        assert_eq!(plan(&[part(false, true), part(true, false)], BUDGETS), [0, 600]);
        assert_eq!(plan(&[part(true, false), part(true, true)], BUDGETS), [0, 600]);
    }

    #[test]
    fn a_stand_in_gives_up_a_spare_copy_for_a_part_that_is_asked_for_much_more() {
        let part = |calls_per_second, is_held| Want {
            calls_per_second,
            is_held,
            ..want(Holding::Part, Role::StandsIn, 600)
        };
        assert_eq!(plan(&[part(3.0, true), part(50.0, false)], BUDGETS), [0, 600]);
        assert_eq!(plan(&[part(40.0, true), part(50.0, false)], BUDGETS), [600, 0]);
        assert_eq!(plan(&[part(0.5, true), part(3.0, false)], BUDGETS), [600, 0]);
    }

    #[test]
    fn a_new_part_gets_room_before_one_that_another_node_still_answers_for() {
        let part = |tense, is_old| Want {
            is_in_use: is_old,
            is_held: is_old,
            ..want(Holding::Part, Role::of(Standing::First, tense, false, is_old).unwrap(), 400)
        };
        let wants =
            [part(Tense::Staying, true), part(Tense::New, false), part(Tense::Leaving, true)];
        assert_eq!(plan(&wants, BUDGETS), [0, 400, 400]);
    }

    #[test]
    fn a_plan_stays_within_its_budgets_and_is_the_same_once_it_is_carried_out() {
        use Role::*;
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let draw = |_| Want {
                holding: [Holding::Part, Holding::Columns, Holding::PageMaps][random.usize(..3)],
                role: [Answers, StandsIn, WillAnswer, StandsBy, HasCopy][random.usize(..5)],
                bytes: random.u64(1..300),
                is_in_use: random.bool(),
                calls_per_second: 10.0 * random.f64(),
                is_held: false,
            };
            let mut wants: Vec<_> = (0..15).map(draw).collect();
            let grants = plan(&wants, BUDGETS);
            let sum = |in_memory| -> u64 {
                let is_there = |want: &Want| (want.holding == Holding::PageMaps) == in_memory;
                wants.iter().zip(&grants).filter(|it| is_there(it.0)).map(|it| it.1).sum()
            };
            assert!(sum(false) <= BUDGETS.disk && sum(true) <= BUDGETS.page_maps);
            wants.iter_mut().zip(&grants).for_each(|(want, grant)| want.is_held = *grant > 0);
            assert_eq!(plan(&wants, BUDGETS), grants);
        }
    }

    #[test]
    fn a_former_owner_keeps_what_it_is_asked_about_before_it_takes_over_anything() {
        let part = |standing, is_old| Want {
            is_held: is_old,
            ..want(Holding::Part, Role::of(standing, Tense::Current, is_old, is_old).unwrap(), 900)
        };
        let columns = want(Holding::Columns, Role::Answers, 200);
        assert_eq!(
            plan(&[part(Standing::First, false), part(Standing::Other, true), columns], BUDGETS),
            [0, 900, 90]
        );
    }
}
