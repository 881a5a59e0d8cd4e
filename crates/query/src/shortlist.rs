//! Which candidates of a vector search are worth a read of their true vectors.

use foldhash::HashSet;
use lakepin_segment::vector::shortlist;

use crate::protocol::Candidate;

/// Keeps the `candidates` that may be among the nearest `depth`, by ascending estimate.
///
/// A table may hold any number of copies of one vector, and all their bounds overlap. Those that were
/// clustered together have equal estimates and ties go by address, so only the first `depth` can hit.
/// An `exhaustive` search does not trust equal estimates to mean copies.
pub fn keep_contenders(candidates: &mut Vec<Candidate>, depth: usize, exhaustive: bool) {
    let bounds = |candidate: &Candidate| (candidate.lower, candidate.upper, candidate.group);
    let mut likely = candidates.iter().map(bounds).collect();
    shortlist(&mut likely, depth, |bounds| *bounds);
    // The best of many estimates are the lucky ones, and no node alone may have seen how many tie.
    if likely.len() >= 2 * depth {
        for candidate in candidates.iter_mut() {
            let spare = std::mem::take(&mut candidate.spare);
            (candidate.lower, candidate.upper) = (candidate.lower - spare, candidate.upper + spare);
        }
    }
    shortlist(candidates, depth, bounds);
    candidates.sort_unstable_by(|a, b| {
        a.estimate.total_cmp(&b.estimate).then_with(|| a.address.cmp(&b.address))
    });
    if exhaustive {
        return;
    }
    let (mut estimate, mut copies) = (f64::NAN, HashSet::default());
    candidates.retain(|candidate| {
        if candidate.estimate != estimate {
            estimate = candidate.estimate;
            copies.clear();
        }
        copies.len() < depth && copies.insert(candidate.id())
    });
}

#[cfg(test)]
mod tests {
    use lakepin_segment::Address;

    use super::*;
    use crate::protocol::RowId;

    fn candidate(position: u64, estimate: f64, group: Option<u64>) -> Candidate {
        let row = RowId { segment: 0, number: position as u32 };
        let address = Address { file: "f".into(), position };
        let (lower, upper) = (estimate - 1.0, estimate + 1.0);
        Candidate { row, address, group, estimate, lower, upper, spare: 1.0 }
    }

    fn positions(candidates: &[Candidate]) -> Vec<u64> {
        candidates.iter().map(|candidate| candidate.address.position).collect()
    }

    #[test]
    fn of_many_copies_the_first_addresses_stay_unless_exhaustive() {
        let copies = || (0..5000).rev().map(|at| candidate(at, 0.5, None)).collect::<Vec<_>>();
        let (mut capped, mut whole) = (copies(), copies());
        keep_contenders(&mut capped, 3, false);
        keep_contenders(&mut whole, 3, true);
        assert_eq!(positions(&capped), [0, 1, 2]);
        assert_eq!(whole.len(), 5000);
    }

    #[test]
    fn bounds_widen_only_among_many_near_ties() {
        for (ties, expected) in [(3, 3), (4, 5)] {
            let mut candidates: Vec<_> =
                (0..ties).map(|at| candidate(at, at as f64 / 10.0, None)).collect();
            candidates.extend([candidate(8, 3.0, None), candidate(9, 5.0, None)]);
            keep_contenders(&mut candidates, 2, false);
            assert_eq!(candidates.len(), expected);
        }
    }

    #[test]
    fn copies_stay_for_each_of_the_first_groups() {
        let mut candidates: Vec<_> =
            (0..5000).map(|at| candidate(at, 0.5, Some(at / 100))).collect();
        keep_contenders(&mut candidates, 3, false);
        assert_eq!(positions(&candidates), [0, 100, 200]);
    }

    #[test]
    fn rows_that_differ_all_stay_while_their_bounds_overlap() {
        let mut candidates: Vec<_> =
            (0..5000).map(|at| candidate(at, at as f64 * 1e-6, Some(0))).collect();
        candidates.extend([candidate(5000, 7.0, Some(1)), candidate(5001, 20.0, Some(2))]);
        keep_contenders(&mut candidates, 2, false);
        assert_eq!(positions(&candidates), Vec::from_iter(0..=5000));
    }
}
