//! The check must pass right answers and catch planted faults.

use super::truth::TrueRow;
use super::*;
use crate::mix::{FilterClause, QueryVector, TextAlternative};
use crate::testing::TestLake;

struct Fixture {
    lake: TestLake,
    generated: Arc<GeneratedTable>,
}

impl Fixture {
    async fn new() -> Self {
        let lake = TestLake::new();
        lake.write("--rows 6000 --dimensions 20 --file-rows 2500").await;
        Self { generated: lake.open().await, lake }
    }

    async fn truth(&self, case: &Case) -> Truth {
        let table = self.generated.load().await.unwrap();
        scan(&self.generated, &table, std::slice::from_ref(case)).await.unwrap().remove(0)
    }

    /// What a flawless service would answer on the current snapshot.
    async fn answered(&self, query: MixQuery) -> Case {
        let (snapshot_id, _) = self.generated.head(&self.generated.load().await.unwrap()).unwrap();
        let mut case = Case { query, snapshot_id, hits: Vec::new() };
        let truth = self.truth(&case).await;
        let hit = |row: &TrueRow| CheckedHit {
            score: Some(truth.score(&row.basis)),
            row: serde_json::Value::Null,
            file: row.address.0.to_string(),
            position: row.address.1,
        };
        case.hits = truth.best(&case.query).into_iter().map(hit).collect();
        let truth = self.truth(&case).await;
        for hit in &mut case.hits {
            hit.row = truth.hit(&(hit.file[..].into(), hit.position)).unwrap().1.clone();
        }
        case
    }

    async fn verdict(&self, case: &Case) -> Result<Option<f64>> {
        judge(case, &self.truth(case).await)
    }

    fn like(&self, frame: u64, filter: Vec<FilterClause>) -> MixQuery {
        let values = self.generated.world.vector(frame);
        let target = QueryVector { values, like: vec![frame], unlike: vec![] };
        MixQuery { vector: Some(target), filter, ..MixQuery::default() }
    }
}

fn words(words: &[&'static str]) -> MixQuery {
    let text = words.iter().map(|word| TextAlternative::all([*word])).collect();
    MixQuery { text, ..MixQuery::default() }
}

#[tokio::test]
async fn planted_faults_are_caught() {
    let fixture = Fixture::new().await;
    type Fault = fn(&mut Vec<CheckedHit>);
    let faults: [(Fault, &str); 6] = [
        (|hits| hits.truncate(9), "9 hits instead of 10"),
        (|hits| hits[9] = hits[8].clone(), "twice"),
        (|hits| hits[3].position = 9999, "not a live match"),
        (|hits| hits[3].row["notes"] = "other".into(), "should have the fields"),
        (|hits| hits[3].score = hits[3].score.map(|score| score + 1e-3), "should score"),
        (|hits| hits.swap(0, 9), ""),
    ];
    for query in [fixture.like(700, vec![FilterClause::Reviewed]), words(&["steady", "lift"])] {
        let right = fixture.answered(query).await;
        let truth = fixture.truth(&right).await;
        assert_eq!(judge(&right, &truth).unwrap(), right.query.vector.as_ref().map(|_| 1.0));
        for (plant, reason) in faults {
            let mut wrong = right.clone();
            plant(&mut wrong.hits);
            let found = judge(&wrong, &truth).unwrap_err().to_string();
            assert!(found.contains(reason), "{found}");
        }
    }
}

#[tokio::test]
async fn worse_neighbours_lower_the_recall_and_the_example_is_no_hit() {
    let fixture = Fixture::new().await;
    let mut case = fixture.answered(fixture.like(700, vec![])).await;
    let far =
        fixture.answered(fixture.like(700, vec![FilterClause::Equals("episode_id", 20)])).await;
    case.hits[7..].clone_from_slice(&far.hits[..3]);
    assert_eq!(fixture.verdict(&case).await.unwrap(), Some(0.7));

    case.query.vector.as_mut().unwrap().like.clear();
    let mut case = fixture.answered(case.query).await;
    assert_eq!(case.hits[0].row["frame_id"], 700);
    case.query = fixture.like(700, vec![]);
    assert!(fixture.verdict(&case).await.is_err());
}

#[tokio::test]
async fn one_hit_an_episode_is_the_nearest_frame_of_each_of_the_nearest_episodes() {
    let fixture = Fixture::new().await;
    let query = MixQuery { is_one_an_episode: true, ..fixture.like(700, vec![]) };
    let case = fixture.answered(query.clone()).await;
    let (world, aim) = (&fixture.generated.world, fixture.generated.world.vector(700));
    let likeness = |frame| world.vector(frame).iter().zip(&aim).map(|(a, b)| a * b).sum::<f32>();
    let others = (0..6000).filter(|frame| *frame != 700).map(|frame| (likeness(frame), frame));
    let nearest = others.sorted_by(|a, b| b.0.total_cmp(&a.0)).map(|(_, frame)| frame);
    let expected = nearest.unique_by(|frame| world.episode_of(*frame).number).take(10);
    let frames = case.hits.iter().map(|hit| hit.row["frame_id"].as_u64().unwrap());
    assert_eq!(frames.collect_vec(), expected.collect_vec());
    assert_eq!(fixture.verdict(&case).await.unwrap(), Some(1.0));

    let crowded = Case { query, ..fixture.answered(fixture.like(700, vec![])).await };
    assert_eq!(fixture.verdict(&crowded).await.unwrap_err().to_string(), "an episode comes twice");
}

#[tokio::test]
async fn each_answer_is_held_to_the_snapshot_that_it_names() {
    let fixture = Fixture::new().await;
    let old = fixture.answered(words(&["gripper"])).await;
    fixture.lake.write("--relabel --relabel-rows 1000").await;
    let new = fixture.answered(words(&["gripper"])).await;
    let mislabelled = Case { snapshot_id: new.snapshot_id, ..old.clone() };
    let (table, cases) = (fixture.generated.load().await.unwrap(), [old, new, mislabelled]);
    let truths = scan(&fixture.generated, &table, &cases).await.unwrap();
    let passed = cases.iter().zip(&truths).map(|(case, truth)| judge(case, truth).is_ok());
    assert_eq!(Vec::from_iter(passed), [true, true, false]);
}

#[tokio::test]
async fn the_shares_of_a_scan_merge_into_the_whole() {
    let fixture = Fixture::new().await;
    let table = fixture.generated.load().await.unwrap();
    for query in [fixture.like(77, vec![FilterClause::Reviewed]), words(&["slipped", "the"])] {
        let cases = [fixture.answered(query).await];
        let mut merged = Truth::default();
        for number in 0..4 {
            let share = scan_share(&fixture.generated, &table, &cases, EveryNth { number, of: 4 });
            let sent = serde_json::to_vec(&share.await.unwrap()[0]).unwrap();
            merged.merge(serde_json::from_slice(&sent).unwrap());
        }
        assert!(judge(&cases[0], &merged).unwrap().is_none_or(|recall| recall == 1.0));
        assert_eq!(merged.best(&cases[0].query).len(), cases[0].hits.len());
    }
}
