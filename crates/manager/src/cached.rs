//! Lets any number of callers share an answer that is slow to make.
//!
//! At full size a status holds the planner's lock for 50 ms, so a few dozen operators who each asked once a second
//! would leave heartbeats almost none of it.
//!
//! Invariants:
//! - A caller's answer was begun after it asked.
//! - Making answers of up to 100 ms takes no more than a fifth of the time.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const REST_FACTOR: u32 = 4;
/// A process that was paused while it made an answer must not rest in proportion.
const MAX_REST: Duration = Duration::from_millis(400);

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
            sleep(((*ended - *began) * REST_FACTOR).min(MAX_REST).saturating_sub(ended.elapsed())).await;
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
    async fn a_crowd_shares_fresh_answers_with_a_rest_between_them() {
        const MAKING: Duration = Duration::from_millis(20);
        let (cached, mut crowd) = (Arc::new(Cached(Mutex::default())), tokio::task::JoinSet::new());
        for cached in vec![cached; 50] {
            crowd.spawn(async move {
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
        let mut answers = crowd.join_all().await;
        answers.sort();
        answers.dedup();
        assert!(answers.len() < 10, "{}", answers.len());
        assert!(answers.windows(2).all(|pair| pair[1] - pair[0] >= MAKING * (1 + REST_FACTOR)));
    }
}
