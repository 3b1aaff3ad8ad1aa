#include "run_mesh.hpp"
#include "subcommands.hpp"

/// The subcommands of `ridgecast` that inspect a node, and the one that runs a backbone radio. They
/// need no codec.
int main(int argc, char** argv) {
  using namespace ridgecast::cli;
  CLI::App app("Inspect a node of a Ridgecast mesh.", "ridgecast");
  app.set_version_flag("--version", RIDGECAST_VERSION);
  app.footer("The package 'ridgecast' has the other subcommands.");
  app.require_subcommand(1);
  add_status_command(app);
  add_trace_command(app);
  add_ls_command(app);
  add_run_mesh_command(app);
  return run_command_line(app, argc, argv);
}
