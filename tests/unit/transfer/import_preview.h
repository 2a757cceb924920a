#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "transfer/import.h"
#include "unit/transfer/text_file.h"

namespace rpstore {

struct Preview {
  std::vector<std::pair<std::string, std::string>> records;
  std::string error;
  ImportSummary summary;
};

inline Preview PreviewText(std::string_view text, const ImportOptions& options) {
  const TextFile file(text);
  Preview preview;
  const ImportSummary summary =
      PreviewImport(file.OpenStream(), options, [&](const InputRecord& record) {
        preview.records.emplace_back(record.key, record.value);
        return Status::Ok();
      });
  preview.error = summary.status.message();
  preview.summary = summary;
  return preview;
}

}  // namespace rpstore
