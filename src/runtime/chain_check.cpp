#include "runtime/chain_check.hpp"

#include <map>

#include "runtime/free_list.hpp"
#include "runtime/table_page.hpp"

namespace ridgecast {
namespace {

class ChainChecker {
 public:
  explicit ChainChecker(PageFile& file)
      : file_(file), free_list_(read_free_list(file)), is_used_(file.get_page_count() + 1) {}

  /// Returns false if page `number` does not exist or has been marked before.
  bool mark_used(std::uint32_t number) {
    if (!file_.has_page(number)) return false;
    if (is_used_[number]) {
      shared_pages_.insert(number);
      return false;
    }
    is_used_[number] = true;
    return true;
  }

  ChainReport check_table(std::uint32_t root_page) {
    for (std::vector<std::uint32_t> pending{root_page}; !pending.empty();) {
      const std::uint32_t number = pending.back();
      pending.pop_back();
      if (!file_.has_page(number) || !tree_pages_.insert(number).second) continue;
      mark_used(number);
      const auto page = parse_table_page(number, file_.read_page(number));
      if (!page) continue;
      pending.insert(pending.end(), page->children.begin(), page->children.end());
      const bool is_suspect = page->children.empty() && record_mismatch(number);
      for (const auto& chain : page->overflow_chains) visit_chain(chain, is_suspect);
    }
    for (const auto& [id, pages] : suspect_chains_) {
      if (std::ranges::any_of(pages, [&](auto number) { return shared_pages_.contains(number); }))
        report_.damaged_ids.push_back(id);
    }
    return std::move(report_);
  }

 private:
  /// Returns true if page `number`, which has been read, does not match its checksum.
  bool record_mismatch(std::uint32_t number) {
    if (!file_.has_wrong_checksum(number)) return false;
    report_.mismatched_pages.insert(number);
    return true;
  }

  void visit_chain(const TablePage::OverflowChain& chain, bool is_suspect) {
    std::vector<std::uint32_t> pages;
    // The limit ends a cycle in a chain whose length is damaged too.
    const auto page_count = std::min<std::uint64_t>(chain.page_count, file_.get_page_count());
    for (std::uint32_t number = chain.first_page; pages.size() < page_count;) {
      const bool is_valid = file_.has_page(number) && !free_list_.is_free[number];
      const Bytes bytes = is_valid ? file_.read_page(number) : Bytes();
      if (bytes.empty()) return report_.damaged_ids.push_back(chain.id);
      mark_used(number);
      is_suspect |= record_mismatch(number);
      pages.push_back(number);
      number = boost::endian::load_big_u32(bytes.data());
    }
    if (is_suspect) suspect_chains_[chain.id] = std::move(pages);
  }

  PageFile& file_;
  FreeList free_list_;
  std::vector<bool> is_used_;
  std::set<std::uint32_t> tree_pages_;
  std::set<std::uint32_t> shared_pages_;
  /// The pages of each row that has a wrong checksum, by rowid.
  std::map<std::int64_t, std::vector<std::uint32_t>> suspect_chains_;
  ChainReport report_;
};

}  // namespace

ChainReport check_overflow_chains(PageFile& file, std::uint32_t root_page,
                                  const std::vector<std::uint32_t>& other_pages) {
  ChainChecker checker(file);
  for (const std::uint32_t number : other_pages) checker.mark_used(number);
  return checker.check_table(root_page);
}

}  // namespace ridgecast
