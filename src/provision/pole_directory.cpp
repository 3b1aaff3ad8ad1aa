#include "provision/pole_directory.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "control/key_files.hpp"
#include "daemon/config_file.hpp"
#include "provision/templates.hpp"
#include "provision/wifi_files.hpp"
#include "provision/x509.hpp"
#include "runtime/files.hpp"
#include "toml/toml_value.hpp"

namespace ridgecast::provision {
namespace {

using std::filesystem::path;

constexpr const char* kConfigFile = "ridgecastd.toml";
constexpr const char* kServerCertificateFile = "tls.pem";
constexpr const char* kPublicCertificateFile = "public.pem";
constexpr std::chrono::days kRenewalMargin{365};

/// Returns the text of a configuration without the keys of `generated_keys`. Comments are kept.
std::string read_config_body(const path& config_path, const toml::table& generated_keys) {
  const std::string text = read_small_file(config_path);
  const toml::table table = parse_toml(text, config_path);
  std::istringstream lines(text);
  std::string body;
  std::size_t line_number = 1;
  for (std::string line; std::getline(lines, line); ++line_number) {
    const auto is_on_line = [&](const auto& entry) {
      const toml::node* value = table.get(entry.first);
      return value != nullptr && value->source().begin.line <= line_number &&
             line_number <= value->source().end.line;
    };
    if (std::none_of(generated_keys.begin(), generated_keys.end(), is_on_line)) body += line + '\n';
  }
  return boost::trim_left_copy(body);
}

std::string format_keys(const toml::table& keys) {
  std::ostringstream text;
  text << toml::toml_formatter(keys, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

toml::table list_generated_keys(const SurveyedPole& pole, const SharedSettings& settings) {
  toml::table keys{{"operator_token_sha256",
                    fmt::format("{:02x}", fmt::join(settings.operator_token_digest, ""))}};
  toml::array certificates{kServerCertificateFile};
  if (const auto& wifi = settings.wifi) {
    if (!wifi->public_pem.empty()) certificates.push_back(kPublicCertificateFile);
    keys.insert("player_url", wifi->player_url);
    keys.insert("wifi_ssid", wifi->settings.ssid);
    keys.insert("backbone_mbps", wifi->channels.get_backbone_mbps());
    keys.insert("access_mbps",
                get_access_mbps(wifi->access_points_by_label.at(pole.label).channel));
    keys.insert("backbone_broadcast_mbps",
                wifi->channels.backbone_channels[0].get_mesh_broadcast_mbps());
    keys.insert("access_broadcast_mbps", kAccessBroadcastMbps);
    if (!wifi->settings.password.empty()) keys.insert("wifi_password", wifi->settings.password);
    if (wifi->channels.backbone_channels.size() > 1)
      keys.insert("second_backbone_interface", "mesh1");
  }
  keys.insert("tls_certificates", certificates);
  return keys;
}

/// Moves the kLaterWifiKeys from `keys` to their own file.
void save_later_wifi_keys(const path& directory, toml::table& keys) {
  toml::table later_keys;
  for (const char* key : kLaterWifiKeys) {
    if (const toml::node* value = keys.get(key)) later_keys.insert(key, *value);
    keys.erase(key);
  }
  update_file(directory / kLaterWifiKeysFile, format_keys(later_keys), FileAccess::world_readable);
}

void update_config(const path& directory, const SurveyedPole& pole,
                   const SharedSettings& settings) {
  const path config_path = directory / kConfigFile;
  toml::table keys = list_generated_keys(pole, settings);
  if (settings.wifi && exists(config_path) && lacks_later_wifi_keys(load_toml_file(config_path)))
    save_later_wifi_keys(directory, keys);
  const std::string header = fmt::format("position = [{:.1f}, {:.1f}]\n{}", pole.position.x,
                                         pole.position.y, format_keys(keys));
  toml::table generated_keys = parse_toml(header, config_path);
  // An earlier run may have written these.
  if (settings.wifi) {
    generated_keys.insert("neighbor_access_points", "");
    for (const char* key : kLaterWifiKeys) generated_keys.insert(key, "");
  }
  const path& source_path = exists(config_path) ? config_path : settings.last_template_path;
  std::string body = exists(source_path) ? read_config_body(source_path, generated_keys)
                                         : fill_template(kConfigFile);
  if (!settings.template_path.empty()) {
    // An error in the template is reported with its own path and line.
    load_config(settings.template_path, directory);
    const std::string previous_body =
        std::exchange(body, read_config_body(settings.template_path, generated_keys));
    if (exists(config_path) && previous_body != body) {
      update_file(path(config_path) += ".previous", read_small_file(config_path),
                  FileAccess::world_readable);
    }
  }
  update_file(config_path, header + '\n' + body, FileAccess::world_readable);
}

void update_server_certificate(const path& directory, const SurveyedPole& pole,
                               const SharedSettings& settings, Random& random) {
  const path pem_path = directory / kServerCertificateFile;
  const std::string pem = exists(pem_path) ? read_small_file(pem_path) : "";
  if (is_certificate_current(pem, settings.site, settings.now + kRenewalMargin) &&
      has_issuer(pem, settings.authority_pem)) {
    return;
  }
  update_file(pem_path,
              issue_server_certificate(settings.site, settings.authority_pem, pole.label,
                                       settings.now, random),
              FileAccess::owner_only);
}

void update_wifi_files(const path& directory, const SurveyedPole& pole, const WifiPlan& plan) {
  if (!plan.public_pem.empty())
    update_file(directory / kPublicCertificateFile, plan.public_pem, FileAccess::owner_only);
  for (const auto& [name, text] : format_wifi_files(plan, pole.label)) {
    if (text.empty()) {
      remove(directory / name);
    } else {
      update_file(directory / name, text, FileAccess::world_readable);
    }
  }
}

/// Returns true if the configuration in `directory` names kPublicCertificateFile.
bool has_public_certificate(const path& directory) {
  return exists(directory / kConfigFile) &&
         load_toml_file(directory / kConfigFile)["tls_certificates"][1] == kPublicCertificateFile;
}

void update_pole_files(const path& directory, const SurveyedPole& pole,
                       const SharedSettings& settings, Random& random) {
  const bool had_public_certificate = has_public_certificate(directory);
  update_config(directory, pole, settings);
  if (had_public_certificate && settings.wifi && settings.wifi->public_pem.empty())
    remove(directory / kPublicCertificateFile);
  update_server_certificate(directory, pole, settings, random);
  if (settings.wifi) update_wifi_files(directory, pole, *settings.wifi);
  load_config(directory / kConfigFile);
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

bool has_planned_radio_settings(const path& directory, const SurveyedPole& pole,
                                const WifiPlan& plan) {
  constexpr const char* kFileName = "radio.conf";
  return exists(directory / kFileName) && read_small_file(directory / kFileName) ==
                                              format_wifi_files(plan, pole.label).at(kFileName);
}

void write_pole_directory(const path& directory, const SurveyedPole& pole,
                          const SharedSettings& settings, Random& random) {
  if (exists(directory)) return update_pole_files(directory, pole, settings, random);
  // The directory gets its name only once it is complete and its configuration loads.
  const path staging_directory = directory.parent_path() / ".partial";
  remove_all(staging_directory);
  save_identity(issue_identity(settings.site, {.label = pole.label}, random),
                staging_directory / "pole.key");
  save_certificate(*settings.site.certificate, staging_directory / "site.cert");
  update_pole_files(staging_directory, pole, settings, random);
  rename(staging_directory, directory);
}

}  // namespace ridgecast::provision
