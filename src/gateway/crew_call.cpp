#include "gateway/crew_call.hpp"

#include "directory/records.hpp"

namespace ridgecast::gateway {

SiteTime CrewCall::choose_record_time() const {
  const SiteTime device_time = request.at("time");
  if (device_time >= certificate->not_before && device_time <= certificate->not_after)
    return device_time;
  return std::max(certificate->not_before, node.get_environment().read_wall_clock());
}

void CrewCall::publish_drafts(std::vector<Buffer> drafts, const Json& result) {
  if (drafts.empty()) {
    return hold_operation(node.get_directory().sync_records([this, result](const Result<>& synced) {
      run_step([&] {
        get_or_throw(synced);
        send_result(result);
      });
    }));
  }
  const Buffer draft = drafts.front();
  drafts.erase(drafts.begin());
  request_signature(draft, [this, drafts, result](const Buffer& record) {
    get_or_throw(node.get_directory().publish_record(record, certificate->packet));
    publish_drafts(drafts, result);
  });
}

void CrewCall::publish_document(ShowKind kind, const ndn::Name& subject, ByteSpan content,
                                const Json& result) {
  const std::uint64_t sequence = choose_show_sequence(
      node.get_directory().list_show_documents(kind), subject, choose_record_time());
  publish_drafts(
      get_or_throw(sign_show_document(kind, subject, sequence, content, get_draft_identity())),
      result);
}

}  // namespace ridgecast::gateway
