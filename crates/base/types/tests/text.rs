//! Escaping text that another process chose.

use parvol_types::text::{escape, printable};

#[test]
fn no_character_that_a_terminal_acts_on_survives_and_ordinary_names_do() {
    let every: String = ('\0'..=char::MAX).collect();
    let escaped = escape(&every);
    let is_harmful = |c: char| c.is_control() || "\u{200b}\u{2028}\u{202e}\u{2066}".contains(c);
    assert!(!escaped.contains(is_harmful));
    assert_eq!(escape(&escaped), escaped);
    assert_eq!(escape("process 7 on zürich-東京 \"a\"\n"), "process 7 on zürich-東京 \"a\"\\n");
}

#[test]
fn a_long_text_is_cut_between_characters() {
    assert_eq!((printable("üüü", 6), printable("üüü", 5)), ("üüü".into(), "üü...".into()));
}
