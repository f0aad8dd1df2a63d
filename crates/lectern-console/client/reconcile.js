/** @file Keeps a map of long-lived objects in step with a list of keys. */

/**
 * Destroys the entries whose key is not in `keys`, and creates the missing ones.
 * @template Key, Value
 * @param {Map<Key, Value>} entries
 * @param {Key[]} keys
 * @param {(key: Key) => Value} create
 * @param {(value: Value) => void} destroy
 */
export function reconcileMap(entries, keys, create, destroy) {
  for (const [key, value] of entries) {
    if (!keys.includes(key)) {
      destroy(value);
      entries.delete(key);
    }
  }
  for (const key of keys) {
    if (!entries.has(key)) entries.set(key, create(key));
  }
}
