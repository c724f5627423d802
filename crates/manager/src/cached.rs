//! Lets any number of callers share an answer that is slow to compute.
//!
//! In the largest clusters, computing a status holds the planner's lock for 50 ms. A few dozen operators who
//! each asked once a second would leave almost no time for heartbeats.
//!
//! Invariants:
//! - The computation of a caller's answer began after the caller asked.
//! - If an answer takes up to 500 ms, computing answers takes no more than a fifth of the time.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const PAUSE_FACTOR: u32 = 4;
/// Limits the pause, in case the computation was slow only because the process was stopped meanwhile.
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// The latest answer. Callers that wait during one computation share the next.
#[derive(Default)]
pub struct Cached<T>(Mutex<Option<Made<T>>>);

struct Made<T> {
    began: Instant,
    ended: Instant,
    answer: T,
}

impl<T: Clone> Cached<T> {
    pub async fn get(&self, make: impl Future<Output = T>) -> T {
        let asked = Instant::now();
        let mut latest = self.0.lock().await;
        if let Some(Made { began, ended, answer }) = &*latest {
            if *began > asked {
                return answer.clone();
            }
            sleep(((*ended - *began) * PAUSE_FACTOR).min(MAX_PAUSE).saturating_sub(ended.elapsed())).await;
        }
        let (began, answer) = (Instant::now(), make.await);
        latest.insert(Made { began, ended: Instant::now(), answer }).answer.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test]
    async fn concurrent_callers_share_fresh_answers_with_a_pause_between_them() {
        const MAKING: Duration = Duration::from_millis(20);
        let (cached, mut callers) = (Arc::new(Cached(Mutex::default())), tokio::task::JoinSet::new());
        for cached in vec![cached; 50] {
            callers.spawn(async move {
                let make = async {
                    let began = Instant::now();
                    sleep(MAKING).await;
                    began
                };
                let (asked, began) = (Instant::now(), cached.get(make).await);
                assert!(began >= asked);
                began
            });
        }
        let mut answers = callers.join_all().await;
        answers.sort();
        answers.dedup();
        assert!(answers.len() < 10, "{}", answers.len());
        assert!(answers.windows(2).all(|pair| pair[1] - pair[0] >= MAKING * (1 + PAUSE_FACTOR)));
    }
}
