//! Which candidates of a vector search are worth a read of their true vectors.

use foldhash::HashSet;
use lakepin_segment::vector::shortlist;

use crate::protocol::Candidate;

/// Beyond these, a candidate can only be a near tie of the last hit.
const READS_PER_HIT: usize = 4;
const SPARE_READS: usize = 256;

/// Keeps the `candidates` that may be among the nearest `depth`, by ascending estimate.
///
/// A table may hold any number of copies of one vector, and all their bounds overlap. Unless the
/// search is `exhaustive`, the reads are capped. Copies in one cell have equal estimates and ties go
/// by address, so of those only the first `depth` can hit.
pub fn keep_contenders(candidates: &mut Vec<Candidate>, depth: usize, exhaustive: bool) {
    shortlist(candidates, depth, |candidate| (candidate.lower, candidate.upper, candidate.group));
    candidates.sort_unstable_by(|a, b| {
        a.estimate.total_cmp(&b.estimate).then_with(|| a.address.cmp(&b.address))
    });
    if exhaustive {
        return;
    }
    let mut groups = HashSet::default();
    let mut reads_left = READS_PER_HIT * depth + SPARE_READS;
    let (mut last_estimate, mut copies) = (f64::NAN, 0);
    candidates.retain(|candidate| {
        copies = if candidate.estimate == last_estimate { copies + 1 } else { 1 };
        last_estimate = candidate.estimate;
        let leads_group = candidate.group.is_some_and(|group| groups.insert(group));
        let worth_a_read = reads_left > 0 && (copies <= depth || leads_group);
        reads_left -= usize::from(worth_a_read);
        worth_a_read || (leads_group && groups.len() <= depth)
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
        Candidate { row, address, group, estimate, lower: estimate - 1.0, upper: estimate + 1.0 }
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
    fn a_crowded_group_does_not_push_out_the_others() {
        let mut candidates: Vec<_> =
            (0..5000).map(|at| candidate(at, at as f64 * 1e-6, Some(0))).collect();
        candidates.extend([candidate(5000, 7.0, Some(1)), candidate(5001, 20.0, Some(2))]);
        keep_contenders(&mut candidates, 2, false);
        assert!(candidates.len() < 300);
        assert_eq!(positions(&candidates).last(), Some(&5000));
    }
}
