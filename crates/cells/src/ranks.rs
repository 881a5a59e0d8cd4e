//! Many binary searches at once.

/// For each of `values`, the last place in an `ascending` list that holds no greater value, or else 0.
///
/// All searches take each step together, so their waits for the memory overlap.
pub fn last_places(ascending: &[u32], values: &[u32]) -> Vec<u32> {
    let (mut places, mut left) = (vec![0; values.len()], ascending.len() as u32);
    while left > 1 {
        let half = left / 2;
        for (place, value) in places.iter_mut().zip(values) {
            let is_later = ascending[(*place + half) as usize] <= *value;
            *place = std::hint::select_unpredictable(is_later, *place + half, *place);
        }
        left -= half;
    }
    places
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn they_end_where_single_searches_do() {
        let mut rng = fastrand::Rng::with_seed(1);
        for length in 0..200 {
            let list = (0..length).map(|_| rng.u32(..150)).sorted().collect_vec();
            let values = (0..160).collect_vec();
            let single = |value: &u32| list.partition_point(|it| it <= value).max(1) as u32 - 1;
            assert_eq!(last_places(&list, &values), values.iter().map(single).collect_vec());
        }
    }
}
