//! The metrics of one lane.

use lakepin_serving::admission::{Bill, Lane, Occupancy};
use metrics::{Counter, Histogram, counter, gauge, histogram};

/// They are looked up once, and so are exported before they first move.
pub struct Gauges {
    lane: Lane,
    pub found_line_full: Counter,
    pub gave_up_in_line: Counter,
    pub in_line: Histogram,
    queue: Histogram,
    cpu: Histogram,
}

impl Gauges {
    pub fn new(lane: Lane) -> Self {
        let name = lane.name();
        let refusals = |at| counter!("lakepin_lane_refusals_total", "lane" => name, "at" => at);
        Self {
            lane,
            found_line_full: refusals("arrival"),
            gave_up_in_line: refusals("half_deadline"),
            in_line: histogram!("lakepin_lane_wait_seconds", "lane" => name),
            queue: histogram!("lakepin_query_queue_seconds", "lane" => name),
            cpu: histogram!("lakepin_query_cpu_seconds", "lane" => name),
        }
    }

    pub fn charge(&self, bill: &Bill) {
        self.queue.record(bill.queue());
        self.cpu.record(bill.cpu);
    }

    pub fn show(&self, occupancy: Occupancy) {
        let Occupancy { window, running, waiting, waiting_of_one, is_congested } = occupancy;
        let lane = [("lane", self.lane.name())];
        gauge!("lakepin_lane_window", &lane).set(window as f64);
        gauge!("lakepin_lane_running", &lane).set(running as f64);
        gauge!("lakepin_lane_waiting", &lane).set(waiting as f64);
        gauge!("lakepin_lane_waiting_of_one_client", &lane).set(waiting_of_one as f64);
        gauge!("lakepin_lane_congested", &lane).set(u8::from(is_congested));
    }
}
