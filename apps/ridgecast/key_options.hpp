#pragma once

#include "command.hpp"
#include "control/key_files.hpp"

namespace ridgecast::cli {

/// The options of a subcommand that works in the operator's key directory.
struct KeyDirectoryOptions : CommonOptions {
  std::filesystem::path key_directory = "keys";

  void add_directory_option(CLI::App& command) {
    command
        .add_option("--keys", key_directory, "Directory of site.key and the keys that it issues")
        ->type_name("DIRECTORY")
        ->default_str(key_directory);
  }
  std::filesystem::path get_site_key_path() const { return key_directory / "site.key"; }
  Identity load_site_identity() const {
    if (!exists(get_site_key_path())) {
      throw_invalid_input(
          "{} does not exist (create it with 'ridgecast key site PREFIX', or pass --keys)",
          get_site_key_path().string());
    }
    return load_identity(get_site_key_path());
  }
};

}  // namespace ridgecast::cli
