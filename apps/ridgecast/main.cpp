#include "subcommands.hpp"

int main(int argc, char** argv) {
  using namespace ridgecast::cli;
  CLI::App app("Publish, fetch and operate video on a Ridgecast mesh.", "ridgecast");
  app.set_version_flag("--version", RIDGECAST_VERSION);
  app.footer("Run 'ridgecast SUBCOMMAND --help' for its options and examples.");
  app.require_subcommand(1);

  add_simulate_command(app);
  add_emulate_command(app);
  add_check_command(app);
  add_compare_command(app);
  add_ls_command(app);
  add_status_command(app);
  add_trace_command(app);
  add_announce_command(app);
  add_safety_command(app);
  add_lineup_command(app);
  add_night_command(app);
  add_withdraw_command(app);
  add_restore_command(app);
  add_revoke_command(app);
  add_set_time_command(app);
  add_key_command(app);
  add_enrol_command(app);
  add_provision_command(app);
  add_fleet_command(app);
  add_publish_command(app);
  add_cut_command(app);
  add_restream_command(app);
  add_get_command(app);
  add_export_command(app);
  return run_command_line(app, argc, argv);
}
