//! A bounded channel whose receiver can wait for it together with its sockets.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, mpsc};

use keel_io::Bell;

pub(super) fn mailbox<T>(capacity: usize) -> std::io::Result<(Sender<T>, Mailbox<T>)> {
    let (sender, receiver) = mpsc::sync_channel(capacity);
    let bell = Arc::new(Bell::new()?);
    Ok((Sender { sender, bell: bell.clone() }, Mailbox { receiver, bell }))
}

pub(super) struct Sender<T> {
    sender: mpsc::SyncSender<T>,
    bell: Arc<Bell>,
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), bell: self.bell.clone() }
    }
}

impl<T> Sender<T> {
    /// Waits for room. The receiver is gone only when the process is ending.
    pub fn send(&self, letter: T) {
        let _ = self.sender.send(letter);
        self.bell.ring();
    }

    /// Returns false if there is no room.
    pub fn try_send(&self, letter: T) -> bool {
        self.sender.try_send(letter).inspect(|()| self.bell.ring()).is_ok()
    }
}

pub(super) struct Mailbox<T> {
    receiver: mpsc::Receiver<T>,
    bell: Arc<Bell>,
}

impl<T> Mailbox<T> {
    /// Call this after being woken by the mailbox, and before looking in it.
    pub fn silence(&self) {
        self.bell.silence();
    }

    /// The next letter, if one has come. It costs no system call.
    pub fn take(&self) -> Option<T> {
        self.receiver.try_recv().ok()
    }

    /// What wakes its thread.
    pub fn bell(&self) -> Arc<Bell> {
        self.bell.clone()
    }
}

impl<T> AsFd for Mailbox<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }
}
