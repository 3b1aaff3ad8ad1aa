#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <qrcodegen/qrcodegen.hpp>

#include "content/naming.hpp"
#include "control/base64.hpp"
#include "control/json.hpp"
#include "directory/crew_scope.hpp"
#include "key_options.hpp"
#include "runtime/files.hpp"
#include "runtime/system_random.hpp"
#include "runtime/wall_clock.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

constexpr int kQuietZoneSize = 4;

struct EnrolOptions : KeyDirectoryOptions {
  std::string label;
  std::string replay_prefix;
  std::optional<CrewScope> scope;
  int valid_days = 7;
  std::string host_name = "ridgecast.internal";
  std::filesystem::path image_path;
};

ndn::Name choose_prefix(const EnrolOptions& options, const ndn::Name& site_prefix) {
  if (options.scope) return make_scope_prefix(site_prefix, *options.scope);
  ndn::Name prefix = get_or_throw(ndn::Name::parse_uri(options.replay_prefix));
  if (!site_prefix.is_prefix_of(prefix) || get_content_name(prefix) != prefix) {
    throw_invalid_input("--replays {} is not a content name under the site prefix {}",
                        options.replay_prefix, site_prefix.to_uri());
  }
  return prefix;
}

/// A browser does not send the fragment, so no pole sees the key.
std::string format_enrolment_url(const EnrolOptions& options, const Identity& identity) {
  std::vector<std::string> lines;
  boost::split(lines, identity.key.encode_pem(), boost::is_any_of("\n"));
  std::erase_if(lines, [](const std::string& line) { return line.starts_with('-'); });
  return fmt::format("https://{}/{}#{}.{}", options.host_name,
                     options.scope == CrewScope::screen ? "screen" : "crew", fmt::join(lines, ""),
                     encode_base64(identity.certificate->packet));
}

/// Draws two rows of modules in each line, black on white whatever the terminal's colours are.
std::string format_terminal_code(const qrcodegen::QrCode& code) {
  constexpr std::array<std::string_view, 4> kBlocks{" ", "▀", "▄", "█"};
  std::string text;
  for (int y = -kQuietZoneSize; y < code.getSize() + kQuietZoneSize; y += 2) {
    text += "\x1b[30;107m";
    for (int x = -kQuietZoneSize; x < code.getSize() + kQuietZoneSize; ++x)
      text += kBlocks[(code.getModule(x, y) ? 1 : 0) + (code.getModule(x, y + 1) ? 2 : 0)];
    text += "\x1b[0m\n";
  }
  return text;
}

std::string format_svg_code(const qrcodegen::QrCode& code) {
  std::string path;
  for (int y = 0; y < code.getSize(); ++y) {
    for (int x = 0; x < code.getSize(); ++x) {
      if (code.getModule(x, y))
        path += fmt::format("M{} {}h1v1h-1z", x + kQuietZoneSize, y + kQuietZoneSize);
    }
  }
  return fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {0} {0}" shape-rendering="crispEdges">)"
      R"(<rect width="{0}" height="{0}" fill="#fff"/><path d="{1}"/></svg>)",
      code.getSize() + 2 * kQuietZoneSize, path);
}

void enrol_device(const EnrolOptions& options) {
  constexpr std::size_t kMaxUrlSize = 2900;
  check_label(options.label);
  if (options.host_name.empty() || options.host_name.find_first_of("/#?@ ") != std::string::npos)
    throw_invalid_input("--host-name '{}' is not a host name", options.host_name);
  const Identity site = options.load_site_identity();
  SystemRandom random;
  const Identity identity =
      issue_identity(site,
                     {KeyRole::publisher, choose_prefix(options, site.certificate->prefix),
                      options.label, read_wall_clock() + std::chrono::days(options.valid_days)},
                     random);
  const std::string url = format_enrolment_url(options, identity);
  if (url.size() > kMaxUrlSize)
    throw_invalid_input("the link has {} bytes; a QR code holds {}", url.size(), kMaxUrlSize);
  const auto code = qrcodegen::QrCode::encodeText(url.c_str(), qrcodegen::QrCode::Ecc::LOW);
  const auto certificate_path = options.key_directory / (options.label + ".cert");
  save_certificate(*identity.certificate, certificate_path);
  try {
    // Without its certificate, the key could not be revoked.
    sync_file(certificate_path);
    sync_file(options.key_directory);
    if (!options.image_path.empty())
      create_file(options.image_path, format_svg_code(code), FileAccess::owner_only);
  } catch (const Failure&) {
    std::filesystem::remove(certificate_path);
    throw;
  }
  std::string text = options.image_path.empty() ? format_terminal_code(code)
                                                : "Wrote " + options.image_path.string() + ".\n";
  if (options.scope == CrewScope::screen) text += "With no camera, open this link:\n" + url + '\n';
  options.print_result(
      {{"url", url},
       {"certificate", certificate_path},
       {"id", identity.get_id()},
       {"not_after", identity.certificate->not_after}},
      fmt::format(
          "{}\nScan the code with the device, on the site's Wi-Fi. It holds a private key: "
          "show it to nobody else.\nIt is valid until 'ridgecast set-time' is run after {}. "
          "To end it sooner, run 'ridgecast revoke {}'.",
          text, format_time(identity.certificate->not_after), certificate_path.string()));
}

}  // namespace

void add_enrol_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"enrol",
                   "Issue the credential of a crew's tablet or a screen as a QR code",
                   {"ridgecast enrol desk-1 --replays /hartwell/replay",
                    "ridgecast enrol safety-1 --safety --days 3 --output safety-1.svg"}},
                  enrol_device);
  command.alias("enroll");
  command.add_option("LABEL", options.label, "Name of the device and of its certificate file")
      ->required();
  CLI::App& scopes = *command.add_option_group("Scope");
  scopes.require_option(1);
  scopes
      .add_option("--replays", options.replay_prefix,
                  "Publish, offer and withdraw replays under this prefix")
      ->type_name("PREFIX");
  const auto add_scope_flag = [&, &selected = options.scope](CrewScope scope, const char* help) {
    scopes.add_flag_callback(
        fmt::format("--{}", to_string(scope)), [&selected, scope] { selected = scope; }, help);
  };
  add_scope_flag(CrewScope::safety, "Send and clear safety announcements");
  add_scope_flag(CrewScope::screen, "Show an assigned stage, with priority over phones");
  add_scope_flag(CrewScope::director, "Assign the stages of screens");
  command.add_option("--days", options.valid_days, "Validity")
      ->check(CLI::Range(1, 36500))
      ->capture_default_str();
  command.add_option("--host-name", options.host_name, "The name in the poles' TLS certificate")
      ->capture_default_str();
  command.add_option("-o,--output", options.image_path, "Write the code as an SVG file")
      ->type_name("FILE");
  options.add_directory_option(command);
}

}  // namespace ridgecast::cli
