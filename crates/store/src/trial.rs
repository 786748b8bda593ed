//! Switches for comparing designs. They are read from the environment, once.

macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
        *VALUE.get_or_init(|| {
            std::env::var(concat!("PARVOL_TRIAL_", $name)).map_or($default, |value| value.parse().unwrap())
        })
    }};
}
