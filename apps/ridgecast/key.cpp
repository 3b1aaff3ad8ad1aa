#include "control/json.hpp"
#include "key_options.hpp"
#include "runtime/files.hpp"
#include "runtime/system_random.hpp"
#include "runtime/wall_clock.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

struct KeyOptions : KeyDirectoryOptions {
  KeyRole role = KeyRole::pole;
  std::string label;
  std::string prefix;
  std::optional<int> valid_days;
  std::filesystem::path certificate_path;
};

void print_certificate(const KeyOptions& options, const std::filesystem::path& path) {
  const CertificatePtr certificate = load_certificate(path);
  const std::string id = format_id(certificate->public_key.get_id());
  options.print_result({{"certificate", path},
                        {"id", id},
                        {"role", to_string(certificate->role)},
                        {"label", certificate->label},
                        {"prefix", certificate->prefix},
                        {"not_after", certificate->not_after}},
                       format_table({{"certificate", path},
                                     {"id", id},
                                     {"role", std::string(to_string(certificate->role))},
                                     {"label", certificate->label},
                                     {"prefix", certificate->prefix.to_uri()},
                                     {"expires", format_time(certificate->not_after)}}));
}

/// A key that a power loss empties cannot be made again.
void save_identity_durably(const Identity& identity, const std::filesystem::path& key_path) {
  save_identity(identity, key_path);
  sync_file(key_path);
  sync_file(get_certificate_path(key_path));
  sync_file(absolute(key_path).parent_path());
}

void create_site_key(const KeyOptions& options) {
  const ndn::Name prefix = get_or_throw(ndn::Name::parse_uri(options.prefix));
  if (prefix.empty()) throw_invalid_input("the site prefix needs a component, as in /hartwell");
  SystemRandom random;
  save_identity_durably(create_site_identity(prefix, read_wall_clock(), random),
                        options.get_site_key_path());
  print_certificate(options, get_certificate_path(options.get_site_key_path()));
}

void issue_key(const KeyOptions& options) {
  check_label(options.label);
  const Identity site = options.load_site_identity();
  IdentityRequest request{.role = options.role, .label = options.label};
  if (options.role == KeyRole::publisher) {
    request.prefix = get_or_throw(ndn::Name::parse_uri(options.prefix));
    if (!site.certificate->prefix.is_prefix_of(request.prefix)) {
      throw_invalid_input("{} is not under the site prefix {}", options.prefix,
                          site.certificate->prefix.to_uri());
    }
  }
  if (options.valid_days) {
    request.not_after = read_wall_clock() + std::chrono::days(*options.valid_days);
  }
  SystemRandom random;
  const auto key_path = options.key_directory / (options.label + ".key");
  save_identity_durably(issue_identity(site, request, random), key_path);
  print_certificate(options, get_certificate_path(key_path));
}

void show_certificate(const KeyOptions& options) {
  print_certificate(options, options.certificate_path);
}

void add_issuing_command(CLI::App& group, const CommandHelp& help, KeyRole role) {
  auto [command, options] = add_command(group, help, issue_key);
  options.role = role;
  command.add_option("LABEL", options.label, "Name of the owner and of the key file")->required();
  if (role == KeyRole::publisher) {
    command.add_option("PREFIX", options.prefix, "Prefix that the key may publish under")
        ->required();
  }
  command.add_option("--days", options.valid_days, "Validity; by default that of the site key")
      ->check(CLI::Range(1, 36500));
  options.add_directory_option(command);
}

}  // namespace

void add_key_command(CLI::App& app) {
  const CommandHelp site_help{"site", "Create the site key", {"ridgecast key site /hartwell"}};
  const CommandHelp pole_help{"pole", "Issue a pole's key", {"ridgecast key pole pole-17"}};
  const CommandHelp publisher_help{"publisher",
                                   "Issue a publisher's key for one prefix",
                                   {"ridgecast key publisher crew /hartwell/replay --days 7"}};
  const CommandHelp show_help{"show", "Show a certificate", {"ridgecast key show keys/crew.cert"}};
  CLI::App& group = add_command_group(
      app, {"key",
            "Create keys for a site, its poles and its publishers",
            {site_help.examples[0], pole_help.examples[0], publisher_help.examples[0]}});
  group.require_subcommand(1);

  auto [site_command, site_options] = add_command(group, site_help, create_site_key);
  site_command.add_option("PREFIX", site_options.prefix, "Prefix of all the site's names")
      ->required();
  site_options.add_directory_option(site_command);
  add_issuing_command(group, pole_help, KeyRole::pole);
  add_issuing_command(group, publisher_help, KeyRole::publisher);
  auto [show_command, show_options] = add_command(group, show_help, show_certificate);
  show_command.add_option("CERTIFICATE", show_options.certificate_path, "A .cert file")->required();
}

}  // namespace ridgecast::cli
