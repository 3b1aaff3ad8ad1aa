#pragma once

#include "command.hpp"

/// Each function is defined in the file that is named after its subcommand.
namespace ridgecast::cli {

void add_ls_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_trace_command(CLI::App& app);
void add_announce_command(CLI::App& app);
void add_safety_command(CLI::App& app);
void add_withdraw_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_revoke_command(CLI::App& app);
void add_set_time_command(CLI::App& app);
void add_key_command(CLI::App& app);
void add_enrol_command(CLI::App& app);
void add_restream_command(CLI::App& app);
void add_lineup_command(CLI::App& app);
void add_night_command(CLI::App& app);
void add_provision_command(CLI::App& app);
void add_fleet_command(CLI::App& app);
void add_simulate_command(CLI::App& app);
void add_emulate_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_compare_command(CLI::App& app);
void add_publish_command(CLI::App& app);
void add_cut_command(CLI::App& app);
void add_get_command(CLI::App& app);
void add_export_command(CLI::App& app);
}  // namespace ridgecast::cli
