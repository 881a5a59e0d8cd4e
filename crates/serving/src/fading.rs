//! Numbers that a node forgets by degrees.

use std::time::{Duration, Instant};

/// A number that fades towards zero.
#[derive(Clone, Copy)]
pub(crate) struct Fading {
    pub value: f64,
    pub since: Instant,
}

impl Fading {
    pub fn zero(now: Instant) -> Self {
        Self { value: 0.0, since: now }
    }

    pub fn at(self, now: Instant, lifetime: Duration) -> f64 {
        self.value * (-now.duration_since(self.since).div_duration_f64(lifetime)).exp()
    }
}

/// The mean of the samples of about one lifetime, and of one more sample of zero.
#[derive(Clone, Copy)]
pub(crate) struct FadingMean {
    sum: f64,
    pub count: Fading,
}

impl FadingMean {
    pub fn new(now: Instant) -> Self {
        Self { sum: 0.0, count: Fading::zero(now) }
    }

    pub fn add(&mut self, sample: f64, now: Instant, lifetime: Duration) {
        let (sum, count) = self.faded(now, lifetime);
        *self = Self { sum: sum + sample, count: Fading { value: count + 1.0, since: now } };
    }

    /// Lets all samples so far count as no more than so many.
    pub fn limit(&mut self, samples: f64) {
        let share = (samples / self.count.value).min(1.0);
        self.sum *= share;
        self.count.value *= share;
    }

    pub fn at(self, now: Instant, lifetime: Duration) -> f64 {
        self.among(1.0, now, lifetime)
    }

    /// The same with so many samples of zero.
    pub fn among(self, zeros: f64, now: Instant, lifetime: Duration) -> f64 {
        let (sum, count) = self.faded(now, lifetime);
        sum / (count + zeros)
    }

    /// The same with none, so that it stays as the last sample left it.
    pub fn unfaded(self) -> f64 {
        self.sum / self.count.value.max(1.0)
    }

    fn faded(self, now: Instant, lifetime: Duration) -> (f64, f64) {
        let share = Fading { value: 1.0, ..self.count }.at(now, lifetime);
        (share * self.sum, share * self.count.value)
    }
}
