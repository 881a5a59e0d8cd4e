//! The pins that nodes ask for.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_pinned_for_as_long_as_it_is_read_and_for_a_hold_after_it_was_seen_so() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let read = scene.publish_append().await;
    let head = scene.world.rewrite();
    scene.planner.step(false).await.unwrap();
    scene.idle(300).await;
    let protection = |scene: &Scene, id| match scene.entry(Wanted::Protected(id)) {
        Err(Resolution::Protected(protection)) => protection,
        other => panic!("{other:?}"),
    };
    assert_eq!(protection(&scene, head), Protection::Served);
    assert_eq!(protection(&scene, read), Protection::Lacking);

    // Longer than any one pin stays.
    for _ in 0..30 * 60 / 5 {
        scene.planner.publisher.keep_for_readers(&[read]).await.unwrap();
        for _ in 0..5 {
            scene.idle(1).await;
            assert_eq!(protection(&scene, read), Protection::Pinned);
        }
    }
    for _ in 0..130 {
        if protection(&scene, read) == Protection::Pinned {
            scene.idle(1).await;
        }
    }
    assert_eq!(protection(&scene, read), Protection::Lacking);
    scene.idle(129).await;
    assert!(scene.tagged().contains(&read));
    scene.idle(15).await;
    assert_eq!(scene.tagged(), [head]);
}
