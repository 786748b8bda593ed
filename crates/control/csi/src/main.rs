//! The CSI driver. `docs/kubernetes.md` describes its three parts, which are this program's commands.

mod attacher;
mod capability;
mod cluster;
mod controller;
mod grpc;
mod holder;
mod identity;
mod kubernetes;
mod locks;
mod node;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;

use anyhow::Result;
use clap::{Args, Parser};
use signal_hook::consts::SIGTERM;

use crate::attacher::Attacher;
use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::kubernetes::Kubernetes;
use crate::node::Node;

/// parvol's CSI driver. Its chart runs it
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Make, assign and delete volumes, and move pods away from those that have failed
    Controller {
        #[command(flatten)]
        service: Service,
        /// Never delete a pod, even if its node or its mount has died
        #[arg(long)]
        keep_pods: bool,
    },
    /// Serve the kubelet. It may be restarted at any time
    Node {
        #[command(flatten)]
        service: Service,
        #[command(flatten)]
        host: holder::Paths,
        /// The name of this Node
        #[arg(long)]
        name: String,
    },
    /// Be the parent of this machine's mounts, which end with it
    Holder(holder::Paths),
}

#[derive(Args)]
struct Service {
    /// Where to listen
    #[arg(long)]
    socket: PathBuf,
    /// The file that names the managers and the credential, as for `parvol`
    #[arg(long)]
    config: PathBuf,
}

fn main() -> ExitCode {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).init();
    let Err(error) = run(Command::parse()) else { return ExitCode::SUCCESS };
    eprintln!("{error:#}");
    ExitCode::FAILURE
}

fn run(command: Command) -> Result<()> {
    let runtime = || {
        // Every call can be repeated, so none is waited for.
        signal_hook::flag::register_conditional_shutdown(SIGTERM, 0, Arc::new(true.into()))?;
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
    };
    match command {
        Command::Holder(paths) => holder::run(paths),
        Command::Controller { service, keep_pods } => {
            let runtime = runtime()?;
            let (cluster, kubernetes) = (Cluster::new(&service.config)?, Kubernetes::new(runtime.handle())?);
            let attacher = Attacher::new(cluster.managers.clone(), kubernetes.clone(), !keep_pods);
            thread::spawn(move || attacher.run());
            runtime.block_on(grpc::serve(&service.socket, Controller::new(cluster, kubernetes)))
        }
        Command::Node { service, host, name } => {
            let runtime = runtime()?;
            runtime.block_on(grpc::serve(
                &service.socket,
                Node::start(name, Cluster::new(&service.config)?, host)?,
            ))
        }
    }
}
