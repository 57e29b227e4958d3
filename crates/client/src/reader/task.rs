//! The task that owns a reader's [`Reads`], and the way to it. A call only sends its wish and waits for the answer.

use std::{collections::BTreeMap, panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::{FutureExt, future::OptionFuture};
use reshard_base::{Error, ErrorKind};
use reshard_session::Environment;
use reshard_wire::Selector;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    jobs::Jobs,
    reads::{Answer, CallId, Command, Event, HandBack, Job, JobId, Reads, Report, Wish, Work},
    stage::Stage,
};

/// How long a pull waits for the task to make room. A call that blocks may be blocking the task's only thread.
const ROOM_WITHIN: Duration = Duration::from_secs(1);
/// The wall clock may seem to gain this much between two calls, since the two clocks are read in turn.
const CLOCKS_AGREE_WITHIN_MS: i64 = 20;

type Reply = oneshot::Sender<Answer<Arc<Stage>>>;

enum Message {
    Call(Wish, Reply),
    /// Some call has been dropped.
    Cancelled,
    Event(Event<Arc<Stage>>),
    MakeRoom(oneshot::Sender<bool>),
}

/// The way to a reader's task. What is sent after the reader has closed is dropped.
#[derive(Clone)]
pub(super) struct Mailbox(mpsc::UnboundedSender<Message>);

/// A call that waits. If it is dropped just as its version comes, that is kept for the next call.
struct Waiting<'a> {
    mailbox: &'a Mailbox,
    answer: oneshot::Receiver<Answer<Arc<Stage>>>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if self.answer.is_terminated() {
            return;
        }
        self.answer.close();
        match self.answer.try_recv() {
            Ok(Answer::Staged(work)) => self.mailbox.hand_back(work, HandBack::SetAside),
            _ => _ = self.mailbox.0.send(Message::Cancelled),
        }
    }
}

impl Mailbox {
    /// The task answers by the wish's deadline. It gives `None` if the task's runtime has ended.
    pub async fn call(&self, wish: Wish) -> Option<Answer<Arc<Stage>>> {
        let (reply, answer) = oneshot::channel();
        let mut waiting = Waiting { mailbox: self, answer };
        self.0.send(Message::Call(wish, reply)).ok()?;
        (&mut waiting.answer).await.ok()
    }

    pub fn hand_back(&self, work: Work<Arc<Stage>>, how: HandBack) {
        let (selector, work): (Selector, _) =
            (work.stage.selector.clone(), Work { loan: work.stage.loan(), ..work });
        _ = self.0.send(Message::Event(Event::HandedBack(selector, work, how)));
    }

    /// Whether the error was for want of room, and [the reader has freed some](Reads::make_room).
    pub async fn makes_room_after(&self, error: &Error) -> bool {
        let (reply, has_freed) = oneshot::channel();
        error.kind == ErrorKind::Full
            && self.0.send(Message::MakeRoom(reply)).is_ok()
            && matches!(timeout(ROOM_WITHIN, has_freed).await, Ok(Ok(true)))
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    fn report(&self, job: JobId, report: Report<Arc<Stage>>) {
        _ = self.0.send(Message::Event(Event::Reported(job, report)));
    }
}

struct Task {
    environment: Environment,
    jobs: Arc<Jobs>,
    mailbox: Mailbox,
    reads: Reads<Arc<Stage>>,
    running: BTreeMap<JobId, AbortOnDropHandle<()>>,
    replies: BTreeMap<CallId, Reply>,
    calls: u64,
    wall_clock_lead_ms: i64,
    woke_at: Option<Instant>,
}

/// Dropping the handle stops the task and all its jobs.
pub(super) fn start(environment: &Environment, jobs: Arc<Jobs>) -> (Mailbox, AbortOnDropHandle<()>) {
    let (sender, inbox) = mpsc::unbounded_channel();
    let (mailbox, (reads, running, replies)) = (Mailbox(sender), Default::default());
    let task = Task {
        environment: environment.clone(),
        jobs,
        mailbox: mailbox.clone(),
        reads,
        running,
        replies,
        calls: 0,
        wall_clock_lead_ms: environment.wall_clock_lead_ms(),
        woke_at: None,
    };
    (mailbox, AbortOnDropHandle::new(environment.spawn(task.run(inbox))))
}

impl Task {
    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Message>) {
        let mut next_tick = None;
        loop {
            let message = tokio::select! {
                biased;
                Some(message) = inbox.recv() => message,
                Some(()) = OptionFuture::from(next_tick.map(sleep_until)) => Message::Event(Event::Tick),
            };
            let now = Instant::now();
            for (id, _) in Vec::from_iter(self.replies.extract_if(.., |_, reply| reply.is_closed())) {
                self.handle(Event::Cancelled(id), now);
            }
            let event = self.event_of(message, now);
            self.handle(event, now);
            next_tick = self.reads.next_tick(now);
        }
    }

    fn event_of(&mut self, message: Message, now: Instant) -> Event<Arc<Stage>> {
        match message {
            Message::Call(wish, reply) => {
                self.calls += 1;
                self.replies.insert(CallId(self.calls), reply);
                let lead = self.environment.wall_clock_lead_ms();
                if lead > std::mem::replace(&mut self.wall_clock_lead_ms, lead) + CLOCKS_AGREE_WITHIN_MS {
                    self.woke_at = Some(now);
                }
                Event::Called(CallId(self.calls), Wish { woke_at: self.woke_at, ..wish })
            }
            Message::Event(event) => event,
            Message::MakeRoom(reply) => {
                _ = reply.send(self.reads.make_room());
                Event::Tick
            }
            Message::Cancelled => Event::Tick,
        }
    }

    fn handle(&mut self, event: Event<Arc<Stage>>, now: Instant) {
        let commands = self.reads.handle(event, now);
        let wanted = Vec::from_iter(self.reads.jobs());
        self.running.retain(|job, _| wanted.contains(job));
        for command in commands {
            match command {
                Command::Start(id, job) if wanted.contains(&id) => self.start(id, job),
                Command::Start(..) => {}
                Command::Answer(id, answer) => {
                    let reply = self.replies.remove(&id).expect("a call is answered once");
                    if let Err(Answer::Staged(work)) = reply.send(answer) {
                        self.mailbox.hand_back(work, HandBack::SetAside);
                    }
                }
            }
        }
    }

    /// A job has a task of its own, so that its computing holds up no answer.
    fn start(&mut self, id: JobId, job: Job<Arc<Stage>>) {
        let (jobs, mailbox) = (self.jobs.clone(), self.mailbox.clone());
        let run = async move {
            let on_held = |number| mailbox.report(id, Report::Held(number));
            let is_question = matches!(job, Job::Ask(_));
            match AssertUnwindSafe(Box::pin(jobs.run(job, &on_held))).catch_unwind().await {
                Ok(report) => mailbox.report(id, report),
                Err(panic) => {
                    let bug = Report::Failed(Error::of_panic(&*panic), None);
                    mailbox.report(id, if is_question { Report::Exists(None) } else { bug });
                    std::panic::resume_unwind(panic)
                }
            }
        };
        self.running.insert(id, AbortOnDropHandle::new(self.environment.spawn(run)));
    }
}
