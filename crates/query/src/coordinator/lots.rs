//! Cuts work into lots of a bounded size.

/// Cuts `items` where their `size`s would add up to more than `most`.
pub fn lots<T>(
    items: impl IntoIterator<Item = T>,
    most: usize,
    size: impl Fn(&T) -> usize,
) -> Vec<Vec<T>> {
    let (mut lots, mut held) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        held += size(&item);
        match lots.last_mut() {
            Some(lot) if held <= most => lot.push(item),
            _ => {
                held = size(&item);
                lots.push(vec![item]);
            }
        }
    }
    lots
}
