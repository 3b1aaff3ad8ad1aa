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

/// Throws Failure unless `label` can name both a certificate's owner and a file.
inline void check_label(std::string_view label) {
  constexpr std::size_t kMaxLabelSize = 64;
  const auto is_forbidden = [](unsigned char byte) { return byte == '/' || std::iscntrl(byte); };
  if (label.empty() || label.size() > kMaxLabelSize || label.starts_with('.') ||
      std::ranges::any_of(label, is_forbidden)) {
    throw_invalid_input(
        "label {:?} must have 1 to {} bytes, with no '/', control character or leading '.'", label,
        kMaxLabelSize);
  }
}

}  // namespace ridgecast::cli
