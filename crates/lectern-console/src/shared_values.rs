//! Values that the requests of one client share, and that end with the last of them.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex, PoisonError, Weak};

pub(crate) struct SharedValues<Key, Value>(Mutex<HashMap<Key, Weak<Value>>>);

impl<Key: Eq + Hash, Value: Default> SharedValues<Key, Value> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// Returns the value that others hold for `key`, or else a new one.
    pub fn acquire_value(&self, key: Key) -> Arc<Value> {
        let mut values = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let value = values.get(&key).and_then(Weak::upgrade);
        value.unwrap_or_else(|| {
            let value = Arc::default();
            values.retain(|_, value| value.strong_count() > 0);
            values.insert(key, Arc::downgrade(&value));
            value
        })
    }
}
