//! When a change that the catalog finds too old is asked for again.

use reshard_base::{ErrorKind, Result};
use reshard_net::{Address, Endpoint, Url};
use reshard_session::{CatalogCall, CatalogReply, Errand, Session};
use reshard_wire::{
    Selector,
    change::forgotten_request,
    message::{CatalogRequest, CatalogResponse},
};

/// Makes one call to a voter that gives these answers, and whose count of changes grows by 100 with each.
/// It gives the outcome, and the `after` of each attempt.
async fn call(answers: &[Result<CatalogResponse>]) -> (Result<CatalogResponse, ErrorKind>, Vec<u64>) {
    let url = Url::create(vec!["127.0.0.1:1".into()], true);
    let listener = Endpoint::new(&url).unwrap().listen(&Address::Tcp("127.0.0.1:0".into())).await.unwrap();
    let url = url.reveal().replace("127.0.0.1:1", &listener.address().to_string()).parse().unwrap();
    let (session, mut attempts) = (Session::new(Endpoint::new(&url).unwrap(), true, None), Vec::new());
    let voter = async {
        let greeted = listener.accept().await.unwrap().greet().await.unwrap();
        let (start, mut calls) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(greeted.establish().await.unwrap().each_call(move |call| _ = start.send(call)));
        while let Some(mut connection) = calls.recv().await
            && let Some(CatalogCall { errand: Errand::Ask(request), .. }) =
                connection.next_request().await.unwrap()
        {
            let answer = match *request {
                CatalogRequest::Revert { request, .. } => {
                    attempts.push(request);
                    answers[attempts.len() - 1].clone()
                }
                _ => Ok(CatalogResponse::Numbers(vec![100 * attempts.len() as u64])),
            };
            connection.send(&CatalogReply::unstamped(answer, Vec::new())).await.unwrap();
        }
    };
    let named = |request| CatalogRequest::Revert { request, model: "m".into(), selector: Selector::Latest };
    let outcome = tokio::select! {
        outcome = session.call_once(named, drop) => outcome,
        () = voter => panic!("the caller hung up"),
    };
    assert!(attempts.iter().all(|attempt| attempt.number == attempts[0].number));
    (outcome.map_err(|error| error.kind), attempts.iter().map(|attempt| attempt.after.unwrap()).collect())
}

#[tokio::test]
async fn a_change_that_has_only_waited_is_asked_for_again() {
    let answers = [Err(forgotten_request()), Err(forgotten_request()), Ok(CatalogResponse::Done)];
    assert_eq!(call(&answers).await, (Ok(CatalogResponse::Done), vec![0, 100, 200]));
}

#[tokio::test]
async fn a_change_that_may_have_been_made_is_not() {
    let answers = [Ok(CatalogResponse::Elsewhere(None)), Err(forgotten_request())];
    assert_eq!(call(&answers).await, (Err(ErrorKind::Timeout), vec![0, 0]));
}

#[tokio::test]
async fn a_revert_that_is_put_off_does_not_age_and_its_lost_attempt_still_counts() {
    let put_off = CatalogResponse::Unconfirmed("a store".into(), 77);
    let answers = [Ok(CatalogResponse::Elsewhere(None)), Ok(put_off), Err(forgotten_request())];
    assert_eq!(call(&answers).await, (Err(ErrorKind::Timeout), vec![0, 0, 77]));
}
