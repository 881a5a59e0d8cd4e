//! Many processes on one capped store, with a paused clock and a seed.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use object_store::Result;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::lane::Lane;
use super::line::{Timeouts, Window};

const CHUNK_BYTES: u64 = 256 << 10;
const SILENCE: Duration = Duration::from_secs(3);
const FOOTER_BYTES: u64 = 64 << 10;
const TASKS_A_PROCESS: u32 = 5;
const MB: u64 = 1_000_000;
const FILE_BYTES: [u64; 3] = [100_000, 900_000, 4 << 20];

/// As the sandbox's: after a delay, the chunks of all requests take turns on one link.
struct Store {
    bytes_a_second: u64,
    delay_ms: RefCell<Range<u64>>,
    free_at: Cell<Instant>,
    /// The bytes of the requests that have succeeded.
    useful_bytes: Cell<u64>,
}

/// What a run came to.
#[derive(Debug)]
struct Outcome {
    useful_bytes_a_second: u64,
    failures: usize,
    /// The longest time between the arrivals of two signs of life.
    longest_silence: Duration,
}

impl Store {
    fn new(bytes_a_second: u64, delay_ms: Range<u64>) -> Self {
        let (delay_ms, free_at) = (delay_ms.into(), Instant::now().into());
        Self { bytes_a_second, delay_ms, free_at, useful_bytes: 0.into() }
    }

    fn book(&self, bytes: u64) -> Instant {
        let takes = Duration::from_secs_f64(bytes as f64 / self.bytes_a_second as f64);
        self.free_at.set(self.free_at.get().max(Instant::now()) + takes);
        self.free_at.get()
    }

    async fn serve(&self, bytes: u64, timeouts: Timeouts) -> Result<((), u64)> {
        let delay_ms = fastrand::u64(self.delay_ms.borrow().clone());
        sleep(Duration::from_millis(delay_ms)).await;
        for start in (0..bytes).step_by(CHUNK_BYTES as usize) {
            let chunk = sleep_until(self.book(CHUNK_BYTES.min(bytes - start)));
            if timeout(SILENCE, chunk).await.is_err() {
                timeouts.tell().await;
            }
        }
        self.useful_bytes.set(self.useful_bytes.get() + bytes);
        Ok(((), bytes))
    }

    /// As a task does: the footers of 128 files, then the files, then an upload.
    async fn task(&self, window: &Window, file_bytes: u64) -> Result<()> {
        let lane = Lane::new(window.clone());
        for bytes in [FOOTER_BYTES, file_bytes] {
            let reads =
                stream::iter(0..128).map(|_| lane.read(bytes, move |it| self.serve(bytes, it)));
            let outcomes =
                reads.buffer_unordered(((128 << 20) / bytes) as usize).collect::<Vec<_>>();
            outcomes.await.into_iter().collect::<Result<()>>()?;
        }
        window.write(4 * MB, self.serve(4 * MB, Timeouts::default())).await.map(drop)
    }

    /// Has each of `windows` work for so many `seconds`. They begin within the first `spread_ms`.
    async fn run(
        &self,
        windows: &[Window],
        file_bytes: u64,
        spread_ms: u64,
        seconds: u64,
    ) -> Outcome {
        let (failures, arrivals) = (Cell::new(0), RefCell::new(Vec::new()));
        let process = async |window| {
            sleep(Duration::from_millis(fastrand::u64(..=spread_ms))).await;
            loop {
                let has_failed = self.task(window, file_bytes).await.is_err();
                failures.set(failures.get() + usize::from(has_failed));
            }
        };
        let beat = async {
            loop {
                arrivals.borrow_mut().push(self.book(100));
                sleep(Duration::from_millis(200)).await;
            }
        };
        self.useful_bytes.set(0);
        let all = futures::future::join(join_all(windows.iter().map(process)), beat);
        _ = timeout(Duration::from_secs(seconds), all).await;
        let arrivals = arrivals.take();
        Outcome {
            useful_bytes_a_second: self.useful_bytes.get() / seconds,
            failures: failures.get(),
            longest_silence: arrivals.windows(2).map(|two| two[1] - two[0]).max().unwrap(),
        }
    }
}

fn windows(count: usize) -> Vec<Window> {
    let other_tasks = (count as u32 - 1) * TASKS_A_PROCESS;
    (0..count).map(|_| Window::new(Arc::new(other_tasks.into()))).collect()
}

/// A read of a file that never comes.
async fn stalled(timeouts: Timeouts) -> Result<((), u64)> {
    loop {
        sleep(SILENCE).await;
        timeouts.tell().await;
    }
}

#[tokio::test(start_paused = true)]
async fn many_processes_fill_a_capped_store_and_none_seems_dead() {
    let crowds = [(4, 20, 600), (16, 20, 600), (60, 2000, 20)];
    for (seed, (processes, mb_a_second, seconds)) in (0..).zip(crowds) {
        for file_bytes in FILE_BYTES {
            fastrand::seed(seed);
            let store = Store::new(mb_a_second * MB, 30..120);
            let outcome = store.run(&windows(processes), file_bytes, 1000, seconds).await;
            assert!(
                outcome.useful_bytes_a_second >= mb_a_second * MB * 9 / 10
                    && outcome.failures == 0
                    && outcome.longest_silence < Duration::from_secs(1),
                "{processes} processes, files of {file_bytes} bytes: {outcome:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn hundreds_fill_it_too_although_one_request_each_is_too_much() {
    fastrand::seed(1);
    let outcome = Store::new(20 * MB, 30..120).run(&windows(250), MB, 20_000, 600).await;
    assert!(outcome.useful_bytes_a_second >= 18 * MB, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn the_window_doubles_with_each_round_trip_however_distant_the_store_is() {
    for round_trip in [10, 1500, 2500].map(Duration::from_millis) {
        let (window, began) = (Window::new(Arc::default()), Instant::now());
        let send = |_| async {
            sleep(round_trip).await;
            Ok(((), 1))
        };
        join_all((0..16 + 32 + 64 + 128).map(|_| window.read(1, send))).await;
        assert_eq!(began.elapsed(), 4 * round_trip);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_becomes_slower_for_good_is_soon_used_as_if_it_had_always_been() {
    for delay_ms in [400..490, 300..1200, 2000..2090] {
        fastrand::seed(1);
        let (store, used, new) = (Store::new(125 * MB, 30..120), windows(1), windows(1));
        store.run(&used, MB, 0, 20).await;
        store.delay_ms.replace(delay_ms.clone());
        let settled_rate = async |windows| {
            store.run(windows, MB, 0, 45).await;
            store.run(windows, MB, 0, 120).await.useful_bytes_a_second
        };
        let (after, always) = (settled_rate(&used).await, settled_rate(&new).await);
        assert!(after >= always * 9 / 10 && always > 10 * MB, "{delay_ms:?}: {after}, {always}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_few_stalled_files_keep_no_turn_and_fail_alone() {
    fastrand::seed(1);
    let (store, window) = (Store::new(125 * MB, 30..120), windows(1));
    let lane = Lane::new(window[0].clone());
    let reads = join_all((0..4).map(|_| lane.read(FOOTER_BYTES, stalled)));
    let (reads, others) = tokio::join!(reads, store.run(&window, MB, 0, 120));
    assert!(reads.iter().all(Result::is_err));
    assert!(others.failures == 0 && others.useful_bytes_a_second > 20 * MB, "{others:?}");
}

/// H73.
#[tokio::test(start_paused = true)]
async fn a_task_whose_files_all_stall_fails_no_other_and_leaves_it_most_of_the_store() {
    fastrand::seed(1);
    let (store, window) = (Store::new(125 * MB, 30..120), windows(1));
    let alone = store.run(&windows(1), MB, 0, 120).await.useful_bytes_a_second;
    let again_and_again = async {
        loop {
            let lane = Lane::new(window[0].clone());
            join_all((0..128).map(|_| lane.read(FOOTER_BYTES, stalled))).await;
        }
    };
    let others = tokio::select! {
        biased;
        () = again_and_again => unreachable!(),
        others = store.run(&window, MB, 0, 120) => others,
    };
    assert!(
        others.failures == 0 && others.useful_bytes_a_second > alone / 2,
        "{alone}, {others:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_silent_store_fails_all_reads_about_as_soon_as_one() {
    fastrand::seed(1);
    let (lane, began) = (Lane::new(Window::new(Arc::default())), Instant::now());
    let reads = join_all((0..128).map(|_| lane.read(FOOTER_BYTES, stalled))).await;
    assert!(reads.iter().all(Result::is_err));
    assert!(began.elapsed() < Duration::from_secs(22), "{:?}", began.elapsed());
}
