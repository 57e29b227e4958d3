//! Renewals and reports in which nothing has changed. A node's heartbeat repeats them, so they cost the leader no packet.

use std::time::Duration;

use parking_lot::Mutex;
use reshard_base::timing::REPEATED_WITHIN;
use reshard_wire::message::{Repeat, Repeated};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::Session;

type Reply = oneshot::Sender<Option<Repeated>>;

/// The repeats that wait for a heartbeat.
#[derive(Default)]
pub(super) struct Waiting(Mutex<Vec<(Repeat, Reply)>>);

/// Takes the leader's answers to one heartbeat's repeats. If it is dropped, their callers make calls of their own.
pub struct Repeaters(Vec<Reply>);

impl Repeaters {
    /// The answers come in the order of the repeats.
    pub fn answer(self, answers: Vec<Option<Repeated>>) {
        self.0.into_iter().zip(answers).for_each(|(reply, answer)| _ = reply.send(answer));
    }
}

impl Session {
    /// What the next heartbeat should repeat.
    pub fn take_repeats(&self) -> (Vec<Repeat>, Repeaters) {
        let waiting = std::mem::take(&mut *self.repeats.0.lock());
        let (repeats, replies) = waiting.into_iter().filter(|(_, reply)| !reply.is_closed()).unzip();
        (repeats, Repeaters(replies))
    }

    /// The leader's answer, if this is a node whose next heartbeat soon brings one. Otherwise the request must be made in full.
    pub(crate) async fn repeat(&self, repeat: Repeat) -> Option<Repeated> {
        self.own.as_ref()?;
        let (reply, answer) = oneshot::channel();
        {
            let mut waiting = self.repeats.0.lock();
            waiting.retain(|(_, reply)| !reply.is_closed());
            waiting.push((repeat, reply));
        }
        let answer = timeout(REPEATED_WITHIN, answer).await.ok()?.ok()?;
        if answer.is_none() {
            // The leader is new, and all nodes have something to tell it.
            sleep(self.pace().spread().mul_f64(self.random_share())).await;
        }
        answer
    }

    /// The longest that a repeat waits for a healthy node's heartbeat to be sent.
    pub(crate) fn repeat_delay(&self) -> Duration {
        match self.own {
            Some(_) => self.pace().heartbeat_gap().max(reshard_base::timing::HEARTBEAT),
            None => Duration::ZERO,
        }
    }
}
