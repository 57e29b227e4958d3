//! Work that outlives the call which began it, so that a loop of short calls makes progress. See
//! `journal/short-calls.md`.

use std::{
    panic::resume_unwind,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use reshard_session::Environment;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// How long work waits for the next call, at first. It holds a version and a buffer meanwhile.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// Each time that no call came, the next work waits twice as long, but at most 2 to this power times as long.
const MAX_DOUBLINGS: u32 = 7;
/// Work that is this old when a call gives up on it is begun afresh, in case it hangs. The next may take twice as long.
const MAX_AGE: Duration = Duration::from_secs(120);
/// How many errands wait at once. The oldest gives way.
const MAX_KEPT: usize = 2;

/// The errands that no call waits for, by what they are for. Dropping it stops them.
pub(crate) struct Errands<K, T>(Arc<Mutex<Shelf<K, T>>>);

struct Shelf<K, T> {
    kept: Vec<Kept<K, T>>,
    next_id: u64,
    doublings: u32,
    max_age: Duration,
}

struct Kept<K, T> {
    id: u64,
    key: K,
    work: Work<T>,
    began: Instant,
    _expiry: AbortOnDropHandle<()>,
}

enum Work<T> {
    /// It runs in the call that began it.
    InCall(BoxFuture<'static, T>),
    InTask(AbortOnDropHandle<T>),
}

/// Work that a call waits for. If it is dropped before it has ended, it goes on, and waits for the next call.
pub(crate) struct Errand<K: Send + 'static, T: Send + 'static> {
    shelf: Weak<Mutex<Shelf<K, T>>>,
    environment: Environment,
    began: Instant,
    unfinished: Option<(K, Work<T>)>,
}

impl<K, T> Default for Errands<K, T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Shelf { kept: Vec::new(), next_id: 0, doublings: 0, max_age: MAX_AGE })))
    }
}

impl<K: PartialEq + Send + 'static, T: Send + 'static> Errands<K, T> {
    pub fn begin(
        &self,
        environment: &Environment,
        key: K,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Errand<K, T> {
        self.errand(environment, key, Work::InCall(work.boxed()), Instant::now())
    }

    /// What an earlier call left under this key. A cancelled call may leave its work only after the next has begun
    /// afresh, so the oldest counts.
    pub fn resume(&self, environment: &Environment, key: &K) -> Option<Errand<K, T>> {
        let kept =
            self.0.lock().kept.extract_if(.., |kept| kept.key == *key).min_by_key(|kept| kept.began)?;
        Some(self.errand(environment, kept.key, kept.work, kept.began))
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().kept.is_empty()
    }

    /// Stops what was left under this key, which nobody wants any more.
    pub fn forget(&self, key: &K) {
        let mut shelf = self.0.lock();
        (shelf.doublings, shelf.max_age) = (0, MAX_AGE);
        shelf.kept.retain(|kept| kept.key != *key);
    }

    fn errand(&self, environment: &Environment, key: K, work: Work<T>, began: Instant) -> Errand<K, T> {
        Errand {
            shelf: Arc::downgrade(&self.0),
            environment: environment.clone(),
            began,
            unfinished: Some((key, work)),
        }
    }
}

impl<K: Send + Unpin + 'static, T: Send + 'static> Future for Errand<K, T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        // It is taken out meanwhile, so that work which panics isn't kept.
        let (key, mut work) = self.unfinished.take().expect("it hasn't ended");
        let polled = work.poll(context);
        if polled.is_pending() {
            self.unfinished = Some((key, work));
        }
        polled
    }
}

impl<T> Work<T> {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<T> {
        match self {
            Self::InCall(work) => work.poll_unpin(context),
            Self::InTask(task) => match ready!(task.poll_unpin(context)) {
                Ok(outcome) => Poll::Ready(outcome),
                Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                // Its runtime has shut down. A task that has ended must not be polled again.
                Err(_) => {
                    *self = Self::InCall(Box::pin(futures::future::poll_fn(|_| Poll::Pending)));
                    Poll::Pending
                }
            },
        }
    }
}

impl<K: Send + 'static, T: Send + 'static> Drop for Errand<K, T> {
    fn drop(&mut self) {
        let Some(((key, work), shelf)) = self.unfinished.take().zip(self.shelf.upgrade()) else { return };
        let max_age = shelf.lock().max_age;
        if self.began.elapsed() > max_age {
            shelf.lock().max_age = max_age.saturating_mul(2);
            return;
        }
        let work = match work {
            Work::InCall(work) => Work::InTask(AbortOnDropHandle::new(self.environment.spawn(work))),
            in_task => in_task,
        };
        let (weak, mut shelf) = (self.shelf.clone(), shelf.lock());
        let (id, lifetime) = (shelf.next_id, KEPT_FOR * (1 << shelf.doublings));
        let expire = async move {
            tokio::time::sleep(lifetime).await;
            let Some(shelf) = weak.upgrade() else { return };
            let mut shelf = shelf.lock();
            shelf.doublings = MAX_DOUBLINGS.min(shelf.doublings + 1);
            shelf.kept.retain(|kept| kept.id != id);
        };
        shelf.next_id += 1;
        shelf.kept.push(Kept {
            id,
            key,
            work,
            began: self.began,
            _expiry: AbortOnDropHandle::new(self.environment.spawn(expire)),
        });
        if shelf.kept.len() > MAX_KEPT {
            shelf.kept.remove(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    /// How many calls it takes, a `pause` apart, to finish work of 100 s.
    async fn calls_needed(pause: Duration) -> usize {
        let (errands, environment) = (Errands::default(), Environment::real());
        for calls in 1..1000 {
            let work = async { sleep(Duration::from_secs(100)).await };
            let errand =
                errands.resume(&environment, &()).unwrap_or_else(|| errands.begin(&environment, (), work));
            if timeout(Duration::ZERO, errand).await.is_ok() {
                return calls;
            }
            sleep(pause).await;
        }
        panic!("the work never ended");
    }

    #[tokio::test(start_paused = true)]
    async fn work_ends_however_long_the_pauses_between_calls_are() {
        assert_eq!(calls_needed(Duration::from_secs(7)).await, 16);
        assert_eq!(calls_needed(Duration::from_secs(200)).await, 5);
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_hangs_is_begun_afresh_and_long_work_still_ends() {
        let (errands, environment) = (Errands::default(), Environment::real());
        let mut lengths = [Duration::from_secs(1 << 30)].into_iter().chain(std::iter::repeat(3 * MAX_AGE));
        let calls = async {
            loop {
                let begin = || errands.begin(&environment, (), sleep(lengths.next().unwrap()));
                let errand = errands.resume(&environment, &()).unwrap_or_else(begin);
                if timeout(Duration::from_secs(5), errand).await.is_ok() {
                    return;
                }
            }
        };
        timeout(7 * MAX_AGE, calls).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_no_call_resumes_lets_go_of_what_it_has() {
        let (errands, environment, held) = (Errands::default(), Environment::real(), Arc::new(()));
        drop(errands.begin(&environment, (), std::future::ready(held.clone())));
        sleep(KEPT_FOR / 2).await;
        assert_eq!(Arc::strong_count(&held), 2);
        sleep(KEPT_FOR).await;
        assert_eq!(Arc::strong_count(&held), 1);
    }
}
