//! `parvol`: one binary for every role, and the commands that operate a cluster.

mod address;
mod admin;
mod cli;
mod config;
mod dev;
mod examples;
mod failure;
mod keys;
mod log;
mod mount;
mod output;
mod process;
mod roles;
mod security;
mod setting;
mod size;
mod systemd;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::CommandFactory;
use parvol_api::ErrorCode;
use parvol_api::remote::Managers;
use parvol_manager::metadata::Embedded;

use crate::admin::Admin;
use crate::cli::{Cli, Command, ManagerCommand, NodeCommand, TlsCommand, VolumeCommand};

fn main() -> ExitCode {
    let result =
        cli::parse().map_err(|error| ErrorCode::Invalid.because(error).into()).and_then(|cli| run(&cli));
    log::finish();
    result.map_or_else(|error| failure::report(&error), |()| ExitCode::SUCCESS)
}

fn run(cli: &Cli) -> Result<()> {
    let global = &cli.global;
    // It must have only one thread.
    if !matches!(cli.command, Command::MountInit(_)) {
        process::prepare(global)?;
    }
    if cli.command.is_role() {
        process::survive_hang_ups()?;
    }
    let admin = || Admin::connect(global);
    match &cli.command {
        Command::Dev(options) => dev::run(options, global.insecure),
        Command::Attach(options) => roles::gateway::run(global, options),
        Command::Mount(options) => mount::run(global, options),
        Command::MountEvict(options) => mount::evict(options),
        Command::MountFormat { image, device, finish: false } => {
            parvol_mount::format::begin_copy(image, device)
        }
        Command::MountFormat { image, device, finish: true } => {
            parvol_mount::format::finish_copy(image, device)
        }
        Command::MountInit(options) => mount::command::init(options),
        Command::Cgroup(cli::CgroupCommand::Add(options)) => mount::cgroups::add(global, options),
        Command::Cgroup(cli::CgroupCommand::Remove { mountpoint, cgroup }) => {
            mount::cgroups::remove(global, mountpoint, cgroup)
        }
        Command::MountResize { device, bytes } => parvol_mount::resize_nbd(device, *bytes),
        Command::MountSentinel => mount::sentinel::run(),
        Command::MountGateway(options) => mount::gateway_process::run(global, options),
        Command::Status { check: true, .. } => admin::check_health(admin()),
        Command::Status { wait: None, .. } => admin()?.status().map(drop),
        Command::Status { wait: Some(limit), .. } => admin()?.wait_until_settled(*limit),
        Command::Events(options) => admin()?.events(options),
        Command::Cluster(command) => admin()?.cluster(command),
        Command::Top { once } => admin()?.top(*once),
        Command::Backup(command) => admin::backups::run(global, command),
        Command::Volume(command) => run_volume_command(global, command),
        Command::Snapshot(command) => admin()?.snapshot(command),
        Command::Node(command) => match command {
            NodeCommand::Run { replace, retired_dir } => {
                roles::node::run(global, *replace, retired_dir.as_deref())
            }
            NodeCommand::Format { ids, force } => roles::node::format(global, ids, *force),
            NodeCommand::List => admin()?.list_nodes(),
            NodeCommand::OkToStop(nodes) => admin()?.ok_to_stop(nodes),
            NodeCommand::Maintenance { nodes, length } => admin()?.set_maintenance(nodes, *length),
            NodeCommand::Drain(evacuation) => admin()?.drain(evacuation),
            NodeCommand::Remove(evacuation) => admin()?.remove(evacuation),
            NodeCommand::Resume(nodes) => admin()?.resume(nodes),
            NodeCommand::Reserve(command) => admin()?.set_reserves(command),
            NodeCommand::Trust { ids, without, new_disk, accept_loss } => {
                let word = match (new_disk, accept_loss) {
                    (true, _) => Managers::trust_new_disk,
                    (_, true) => Managers::accept_loss,
                    _ => Managers::trust,
                };
                if without.is_empty() {
                    admin()?.trust(ids, word)
                } else {
                    admin()?.trust_without(without, word)
                }
            }
            NodeCommand::DiscardLostWrites { id } => admin()?.discard_lost_writes(*id),
        },
        Command::Manager(ManagerCommand::Run) => roles::manager::run(global),
        Command::Manager(ManagerCommand::Recover(options)) => roles::manager::recover(global, options),
        Command::Manager(ManagerCommand::Forget { address }) => admin()?.forget_manager(address),
        Command::Manager(ManagerCommand::OpenFile { path }) => Ok(Embedded::open(path).map(drop)?),
        Command::Dashboard { port } => admin()?.dashboard(*port),
        Command::Tls(TlsCommand::Init { dir }) => security::init(global, dir),
        Command::Tls(TlsCommand::Issue(options)) => security::issue(global, options),
        Command::Tls(TlsCommand::List { authority }) => admin()?.list_credentials(authority.as_deref()),
        Command::Tls(TlsCommand::Revoke(options)) => admin()?.revoke(options),
        Command::ManPages { dir } => std::fs::create_dir_all(dir)
            .and_then(|()| clap_mangen::generate_to(examples::add(Cli::command()), dir))
            .with_context(|| format!("cannot write in {}", dir.display())),
        Command::Completions { shell } => {
            clap_complete::generate(*shell, &mut Cli::command(), "parvol", &mut std::io::stdout());
            Ok(())
        }
    }
}

fn run_volume_command(global: &cli::Global, command: &VolumeCommand) -> Result<()> {
    let admin = || Admin::connect(global);
    match command {
        VolumeCommand::Create { name, size, chunk_size, encrypt, key_file, if_not_exists } => {
            admin()?.create(name, *size, *chunk_size, encrypt.then_some(key_file), *if_not_exists)
        }
        VolumeCommand::Rekey { name, key, new_key_file } => admin()?.rekey(name, key, new_key_file),
        VolumeCommand::Verify { name } => admin()?.verify(name),
        VolumeCommand::List => admin()?.list_volumes(),
        VolumeCommand::Show { name } => admin()?.show(name),
        VolumeCommand::Resize { name, size } => admin()?.resize(name, *size),
        VolumeCommand::Set { name, iops, bandwidth } => admin()?.set_limits(name, *iops, *bandwidth),
        VolumeCommand::Clone { name, new, bandwidth, encryption } => {
            admin()?.clone_snapshot(name, new, *bandwidth, encryption)
        }
        VolumeCommand::Rollback { snapshots, delete_later_snapshots, different_instants, yes } => {
            admin()?.roll_back(snapshots, *delete_later_snapshots, *different_instants, *yes)
        }
        VolumeCommand::Rename { name, new } => admin()?.rename(name, new),
        VolumeCommand::Salvage { name, new, key, yes } => admin()?.salvage(name, new, key, *yes),
        VolumeCommand::Move { name, to } => admin()?.move_volume(name, to.as_deref()),
        VolumeCommand::Assign { name, host } => admin()?.assign(name, host),
        VolumeCommand::Unassign { name, host, force } => admin()?.unassign(name, host, *force),
        VolumeCommand::Detach { name, force, host_is_off } => admin()?.detach(name, *force, *host_is_off),
        VolumeCommand::Delete { name, force, yes, if_exists } => {
            admin()?.delete(name, *force, *yes, *if_exists)
        }
    }
}
