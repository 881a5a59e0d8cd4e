//! What a search has read ahead, so that its later scans take no wave of their own.

use lakepin_nearest::{Coverage, InwardCell, InwardReport, Search, StripeReport};
use lakepin_segment::RowSet;
use lakepin_segment::vector::{Approximate, CellId, Metric, Request};

/// H628.
#[test]
fn the_cells_that_inward_marks_may_lead_to_are_foreseen() {
    let request = Request {
        query: Approximate { values: vec![1.0; 8], error: 0.0 },
        from_examples: None,
        metric: Metric::Cosine,
        limit: 10,
        ceiling: f64::INFINITY,
        exhaustive: false,
    };
    let segments = RowSet::all(100);
    let coverage = Coverage::new(segments.clone(), Some((&segments, 1 << 30)), |_| 1 << 23);
    let mut search = Search::new(request, None, coverage);
    let cell = CellId { segment: 7, cell: 3 };
    let inward = InwardReport {
        cells: vec![InwardCell { cell, floor: 0.5, depth: Some(0.01) }],
        left_out: None,
        depth: 0.02,
        has_unsifted: false,
        marks_read: 100,
    };
    search.advance([], vec![StripeReport { inward: Some(inward), ..StripeReport::default() }]);
    assert_eq!(search.foresee(&[]), [cell]);
}
