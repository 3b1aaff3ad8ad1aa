#pragma once

#include "command.hpp"

namespace ridgecast::cli {

void add_run_mesh_command(CLI::App& app);

}  // namespace ridgecast::cli
