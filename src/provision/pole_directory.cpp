#include "provision/pole_directory.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "control/key_files.hpp"
#include "daemon/config_file.hpp"
#include "provision/x509.hpp"
#include "runtime/files.hpp"
#include "toml/toml_value.hpp"

namespace ridgecast::provision {
namespace {

using std::filesystem::path;

constexpr std::string_view kDefaultTemplate =
#include "ridgecastd.toml.inc"
    ;
constexpr const char* kConfigFile = "ridgecastd.toml";
constexpr const char* kServerCertificateFile = "tls.pem";
constexpr std::array kGeneratedKeys{"position", "operator_token_sha256", "tls_certificates"};
constexpr std::chrono::days kRenewalMargin{365};

/// Returns the text of a configuration without its kGeneratedKeys. Comments are kept.
std::string read_config_body(const path& config_path) {
  const std::string text = read_small_file(config_path);
  const toml::table table = parse_toml(text, config_path);
  std::istringstream lines(text);
  std::string body;
  std::size_t line_number = 1;
  for (std::string line; std::getline(lines, line); ++line_number) {
    const auto is_on_line = [&](const char* key) {
      const toml::node* value = table.get(key);
      return value != nullptr && value->source().begin.line <= line_number &&
             line_number <= value->source().end.line;
    };
    if (std::ranges::none_of(kGeneratedKeys, is_on_line)) body += line + '\n';
  }
  return boost::trim_left_copy(body);
}

std::string format_generated_keys(const SurveyedPole& pole, const SharedSettings& settings) {
  return fmt::format(
      "position = [{:.1f}, {:.1f}]\noperator_token_sha256 = \"{:02x}\"\ntls_certificates = "
      "[{:?}]\n",
      pole.position.x, pole.position.y, fmt::join(settings.operator_token_digest, ""),
      kServerCertificateFile);
}

bool update_config(const path& directory, const SurveyedPole& pole,
                   const SharedSettings& settings) {
  const path config_path = directory / kConfigFile;
  std::string body(exists(config_path) ? read_config_body(config_path) : kDefaultTemplate);
  if (!settings.template_path.empty()) {
    // An error in the template is reported with its own path and line.
    load_config(settings.template_path, directory);
    const std::string previous_body = std::exchange(body, read_config_body(settings.template_path));
    if (exists(config_path) && previous_body != body) {
      update_file(path(config_path) += ".previous", read_small_file(config_path),
                  FileAccess::world_readable);
    }
  }
  return update_file(config_path, format_generated_keys(pole, settings) + '\n' + body,
                     FileAccess::world_readable);
}

bool update_server_certificate(const path& directory, const SurveyedPole& pole,
                               const SharedSettings& settings, Random& random) {
  const path pem_path = directory / kServerCertificateFile;
  if (exists(pem_path) && is_certificate_current(read_small_file(pem_path), settings.site,
                                                 settings.now + kRenewalMargin)) {
    return false;
  }
  return update_file(pem_path,
                     issue_server_certificate(settings.site, pole.label, settings.now, random),
                     FileAccess::owner_only);
}

/// Returns true if a file has changed.
bool update_pole_files(const path& directory, const SurveyedPole& pole,
                       const SharedSettings& settings, Random& random) {
  bool has_changed = update_config(directory, pole, settings);
  has_changed |= update_server_certificate(directory, pole, settings, random);
  load_config(directory / kConfigFile);
  return has_changed;
}

}  // namespace

std::optional<SurveyPoint> read_provisioned_position(const path& directory, const Identity& site) {
  if (!exists(directory)) return std::nullopt;
  if (load_certificate(directory / "site.cert")->public_key.get_id() != site.get_id()) {
    throw_invalid_input("{} was provisioned with another site key; check --keys and --output",
                        directory.string());
  }
  const toml::table table = load_toml_file(directory / kConfigFile);
  const TomlValue position = TomlValue(table)["position"];
  if (!position) return std::nullopt;
  const auto [x, y] = position.get_pair({-1e8, 1e8});
  return SurveyPoint{x, y};
}

DirectoryChange write_pole_directory(const path& directory, const SurveyedPole& pole,
                                     const SharedSettings& settings, Random& random) {
  if (exists(directory)) {
    return update_pole_files(directory, pole, settings, random) ? DirectoryChange::updated
                                                                : DirectoryChange::unchanged;
  }
  // The directory gets its name only once it is complete and its configuration loads.
  const path staging_directory = directory.parent_path() / ".partial";
  remove_all(staging_directory);
  save_identity(issue_identity(settings.site, {.label = pole.label}, random),
                staging_directory / "pole.key");
  save_certificate(*settings.site.certificate, staging_directory / "site.cert");
  update_pole_files(staging_directory, pole, settings, random);
  rename(staging_directory, directory);
  return DirectoryChange::created;
}

}  // namespace ridgecast::provision
