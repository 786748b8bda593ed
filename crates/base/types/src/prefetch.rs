//! Lets a state machine name the memory that it is about to use.

/// Starts to load values into the processor's cache. Dozens of lines then arrive together, in about the time that each
/// would take if it were missed by itself. It changes nothing else.
pub trait Prefetch: Copy {
    /// The value's own bytes, and not what it points to.
    fn prefetch<T: ?Sized>(self, value: &T);

    /// The same if there is one.
    fn prefetch_some<T>(self, value: Option<&T>) {
        value.into_iter().for_each(|value| self.prefetch(value));
    }
}
