//! One rank of a trainer, which uses the product's writer as the docs say.

use std::rc::Rc;

use reshard_client::{
    Commit, Error, FOREVER, LaunchId, PublishOptions, Result, Sources, Writer, WriterOptions,
};
use reshard_wire::PublishId;
use tokio::sync::oneshot;

use crate::{
    drills,
    flips::Flipping,
    judge,
    operator::SERVED,
    process::Process,
    tensor::Content,
    trainer::{Launch, Waiting},
    world::{DEADLINE, chance, mishap, note, sleep_ms, until},
};

struct Rank<'a> {
    process: &'a Rc<Process>,
    launch: &'a Rc<Launch>,
    rank: u32,
    /// A rank that waits hears of a failure from its commit, and any other from its next publish.
    waits: bool,
    /// Each ends when the rank has heard whether one of its versions is saved.
    savings: Vec<oneshot::Receiver<()>>,
    /// The newest publish whose outcome has been judged.
    judged: Option<PublishId>,
}

/// Opens a writer, publishes the launch's steps, and leaves. After a failure it may open another.
pub async fn run(process: &Rc<Process>, launch: &Rc<Launch>, rank: u32) -> Result<()> {
    sleep_ms(0..if mishap(0.2) { 4000 } else { 200 }).await;
    let store = process.connect(chance(0.8)).await;
    let options = WriterOptions {
        succession: None,
        rank,
        world_size: launch.world_size,
        launch: Some(LaunchId::draw(|| launch.id)),
        run: launch.run.clone(),
        aliases: Vec::new(),
    };
    let mut trainer = Rank { process, launch, rank, waits: chance(0.5), savings: Vec::new(), judged: None };
    let (mut next_step, mut recoveries) = (0, 0);
    loop {
        let memory = |layout| Flipping::new(layout, launch.flips);
        let mut writer = store
            .writer_in(memory, launch.model, launch.part(rank).shards(), options.clone(), DEADLINE)
            .await?;
        let result = trainer.train(&mut writer, &mut next_step).await;
        _ = writer.close(DEADLINE).await;
        if result.is_ok() || recoveries == launch.recoveries || next_step >= launch.steps {
            if result.is_ok() {
                trainer.await_savings().await;
            }
            return result;
        }
        note("writer reopened", (launch.id, rank, next_step));
        next_step -= u64::from(launch.retries);
        recoveries += 1;
    }
}

impl Rank<'_> {
    async fn train(&mut self, writer: &mut Writer<Flipping>, next_step: &mut u64) -> Result<()> {
        let mut unjudged = None;
        while *next_step < self.launch.steps {
            let content = Content { launch: self.launch.id, step: *next_step };
            *next_step += 1;
            sleep_ms(0..if mishap(0.02) { 20_000 } else { 1200 }).await;
            let published = self.publish(writer, content).await;
            if let Some(previous) = unjudged.take() {
                self.wait(previous).await?;
            }
            match (published?, content) {
                sent if self.waits || *next_step == self.launch.steps => self.wait(sent).await?,
                sent => unjudged = Some(sent),
            }
        }
        Ok(())
    }

    async fn publish(&self, writer: &mut Writer<Flipping>, content: Content) -> Result<Commit> {
        let mut array = content.bytes(&self.launch.part(self.rank));
        if mishap(0.01) {
            note("wrong array given", self.launch.id);
            array.truncate(array.len() / 2);
        }
        // Only one rank gives `meta`, so that comparing it can't hide a mix of launches.
        let may_pin = self.rank == 0 && self.launch.model != drills::MODEL;
        let move_pin = may_pin && chance(0.1);
        let kept = || (may_pin && chance(0.03)).then(|| format!("kept{}-{}", content.launch, content.step));
        let is_ordered_by_steps = self.launch.gives_steps || self.launch.recoveries > 0;
        let options = PublishOptions {
            meta: (self.rank == 0).then(|| content.meta()),
            pin: if move_pin { Some(SERVED.into()) } else { kept() },
            move_pin,
            step: Some(if is_ordered_by_steps { (content.step % self.launch.epoch) as i64 } else { 0 }),
            ..Default::default()
        };
        if !is_ordered_by_steps {
            writer.vouch();
        }
        writer.publish(&Sources::contiguous([&array[..]]), options, FOREVER).await
    }

    /// Waits for a publish's outcome, and has it judged. A step that was skipped is no failure.
    async fn wait(&mut self, (commit, content): (Commit, Content)) -> Result<()> {
        let outcome = commit.wait_committed(FOREVER).await;
        let publish = self.process.tap.publish.get().filter(|publish| Some(*publish) > self.judged);
        self.judged = self.judged.max(publish);
        judge::told(self.launch.model, publish, content, &outcome);
        match outcome {
            Ok(number) => self.watch_saving(commit, number),
            Err(error) if is_skip(&error) => note("step skipped", (content, self.rank)),
            Err(error) => return Err(error),
        }
        if self.launch.waiting() == Waiting::BeforePublishing {
            self.await_savings().await;
        }
        Ok(())
    }

    /// The acknowledgement is judged as soon as it comes, whatever the rank does meanwhile.
    fn watch_saving(&mut self, commit: Commit, number: u64) {
        let (launch, (heard, saving)) = (self.launch.clone(), oneshot::channel());
        self.savings.push(saving);
        self.process.spawn(async move {
            if launch.waiting() == Waiting::Never {
                until(100, || !judge::window::is_open(launch.model, number)).await;
            }
            let outcome = commit.wait(FOREVER).await.map(drop);
            judge::told_of_saving(launch.model, number, &outcome);
            launch.acknowledgements.update(|count| count + u64::from(outcome.is_ok()));
            _ = heard.send(());
        });
    }

    async fn await_savings(&mut self) {
        futures::future::join_all(self.savings.drain(..)).await;
    }
}

fn is_skip(error: &Error) -> bool {
    error.message.contains("the writer is still open")
}
