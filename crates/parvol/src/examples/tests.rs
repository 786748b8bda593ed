use clap::{Command, CommandFactory, Parser};

use crate::cli::Cli;

fn assert_has_examples(command: &Command) {
    if command.get_after_help().is_none() && !command.is_hide_set() {
        assert!(command.has_subcommands(), "`{}` has no example", command.get_name());
        command.get_subcommands().for_each(assert_has_examples);
    }
}

#[test]
fn every_command_has_an_example_and_every_example_parses() {
    super::add(Cli::command()).get_subcommands().for_each(assert_has_examples);
    for line in super::EXAMPLES.iter().flat_map(|(_, lines)| *lines).filter(|line| line.starts_with("parvol"))
    {
        let words = line.split(' ').take_while(|word| !["&", ">"].contains(word));
        Cli::try_parse_from(words).unwrap_or_else(|error| panic!("{line}: {error}"));
    }
}
