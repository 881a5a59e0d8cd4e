//! Lets a command give up its locks in the catalog before a signal ends it.

use std::ffi::c_int;
use std::{io, mem, ptr};

use futures::future::select_all;
use lakepin_lake::OwnLocks;
use parking_lot::Mutex;
use tokio::signal::unix::{Signal, signal};

/// Held from a signal on.
static INTERRUPTED: Mutex<()> = Mutex::new(());

/// From now on SIGINT, SIGTERM and SIGHUP end the process only once it has closed `locks`, or at a
/// further SIGINT. A thread of its own sees to that, since a command may block its threads.
pub fn give_up_first(locks: OwnLocks) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _entered = runtime.enter();
    let mut signals = Vec::new();
    for number in [libc::SIGINT, libc::SIGTERM, libc::SIGHUP] {
        if !is_ignored(number) {
            signals.push((number, signal(number.into())?));
        }
    }
    if signals.is_empty() {
        return Ok(());
    }
    std::thread::Builder::new().spawn(move || {
        let number = runtime.block_on(next_of(&mut signals));
        let _interrupted = INTERRUPTED.lock();
        // A terminal that closes sends two SIGHUPs, and GNU `timeout` two SIGTERMs. Their handlers
        // stay, so a further one does nothing.
        signals.retain(|&(number, _)| number == libc::SIGINT);
        let can_be_hurried = !signals.is_empty();
        runtime.block_on(async {
            tokio::select! {
                () = locks.close() => {}
                _ = next_of(&mut signals), if can_be_hurried => {}
            }
        });
        die_of(number)
    })?;
    Ok(())
}

/// Never returns after a signal, so that the caller sees that as the cause of the end.
pub fn yield_to_signal() {
    drop(INTERRUPTED.lock());
}

async fn next_of(signals: &mut [(c_int, Signal)]) -> c_int {
    let (_, first, _) = select_all(signals.iter_mut().map(|(_, it)| Box::pin(it.recv()))).await;
    signals[first].0
}

/// As under `nohup`, or in the background of a script.
pub fn is_ignored(number: c_int) -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and with no new action the call only fills it.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(number, ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// A shell ends its script after Ctrl-C only if the signal itself has ended the command.
fn die_of(number: c_int) -> ! {
    // SAFETY: the default action runs none of our code.
    unsafe {
        libc::signal(number, libc::SIG_DFL);
        libc::raise(number);
    }
    // It does not end the first process of a container.
    std::process::exit(128 + number)
}
