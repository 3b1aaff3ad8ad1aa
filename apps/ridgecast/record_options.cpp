#include "record_options.hpp"

#include "runtime/system_random.hpp"

namespace ridgecast::cli {

void RecordOptions::add_record_options(CLI::App& command, const std::string& key_help) {
  command.add_option("--key", key_path, key_help)->type_name("FILE")->default_str(key_path);
  add_socket_option(command, socket_path);
}

RecordSession::RecordSession(const RecordOptions& record_options)
    : options(record_options),
      signer(load_identity(options.key_path)),
      client(options.socket_path) {
  // A record depends on what the node knows.
  client.wait_until_ready();
}

void RecordSession::publish_record(const Result<Buffer>& record) {
  client.publish_record(get_or_throw(record), signer.certificate->packet);
}

void RecordSession::withdraw_versions(const ndn::Name& name,
                                      std::span<const std::uint64_t> versions,
                                      bool covers_continuations) {
  SystemRandom random;
  for (const Buffer& record :
       get_or_throw(sign_withdrawals(name, versions, covers_continuations, signer, random)))
    publish_record(record);
}

void RecordSession::print_result(const Json& json, std::string_view text) {
  if (client.get_status().at("neighbors").empty()) {
    fmt::print(stderr, "warning: the node has no neighbour; the record spreads once it has one\n");
  }
  options.print_result(json, text);
}

}  // namespace ridgecast::cli
