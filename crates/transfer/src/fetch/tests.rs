use super::*;

/// What a source does, by its name. A quiet one answers once it has no rival.
fn begin<'a>(source: Source<'a>, rival: Option<&'a str>) -> BoxFuture<'a, Result<Option<()>>> {
    let (ms, answer) = match source.address {
        "lacks" => (10, Err(Error::not_found("no"))),
        "busy" => (10, Err(Error::full("no"))),
        "dead" => (1500, Err(Error::unavailable("no"))),
        "slow" => (60_000, Ok(Some(()))),
        "quiet" if rival.is_some() => (600, Ok(None)),
        _ => (10, Ok(Some(()))),
    };
    sleep(Duration::from_millis(ms)).map(|()| answer).boxed()
}

fn fetch<'a>(sources: &[&'a str]) -> Fetch<'a, ()> {
    Fetch::new(sources.iter().copied().map(Source::store), begin)
}

/// Each source that answers, with the millisecond, up to the first that has the thing.
async fn answers(mut fetch: Fetch<'_, ()>) -> Vec<(&str, u128)> {
    let (began, mut answers) = (Instant::now(), Vec::new());
    while let Some((source, answer)) = fetch.next().await {
        answers.push((source.address, began.elapsed().as_millis()));
        if answer.is_ok() {
            break;
        }
    }
    answers
}

#[tokio::test(start_paused = true)]
async fn only_a_source_that_has_failed_is_asked_last_the_next_time() {
    let record = Record::default();
    let ask = || answers(fetch(&["dead", "lacks", "busy", "good"]).with_record(&record));
    assert_eq!(ask().await, [("dead", 1500), ("lacks", 1510), ("busy", 1520), ("good", 1530)]);
    assert_eq!(ask().await, [("lacks", 10), ("busy", 20), ("good", 30)]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_source_is_waited_for_once_and_then_raced_at_once() {
    let record = Record::default();
    let ask = || answers(fetch(&["slow", "good"]).with_record(&record).racing([]));
    assert_eq!([ask().await, ask().await], [[("good", 3010)], [("good", 10)]]);
    assert_eq!(answers(fetch(&["slow", "good"])).await, [("slow", 60_000)]);
}

#[tokio::test(start_paused = true)]
async fn a_late_source_that_wins_its_race_is_late_no_more() {
    let record = Record::default();
    record.lock().set_late("good".into(), true);
    assert_eq!(answers(fetch(&["good", "slow"]).with_record(&record).racing([])).await, [("good", 10)]);
    assert!(!record.lock().is_late("good"));
}

#[tokio::test(start_paused = true)]
async fn a_racer_is_asked_only_to_race() {
    let ask = |first| answers(fetch(&[first]).racing([Source::store("good")]));
    assert_eq!([ask("lacks").await, ask("slow").await], [[("lacks", 10)], [("good", 3010)]]);
}

#[tokio::test(start_paused = true)]
async fn a_quiet_source_goes_last_and_is_not_left_again() {
    let fetch = Fetch { rival: Some("lacks"), ..fetch(&["quiet", "lacks"]) };
    assert_eq!(answers(fetch).await, [("lacks", 610), ("quiet", 620)]);
}
