//! `proofcast lab`

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one hostile viewer against your own broadcast
    Attack(crate::lab_attack::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Attack(arguments) => crate::lab_attack::run_command(arguments),
    }
}
