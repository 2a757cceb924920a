#pragma once

#include <string>

#include "base/error.h"
#include "membership/membership.h"

namespace rpstore {

// Publishes the valid `value` with the next version that `membership` knows of, without the
// majority and the checks of `config set`.
inline void PublishSetting(Membership& membership, const std::string& name,
                           const std::string& value, WallTime change_time = {}) {
  RP_CHECK(ClusterSettings().SetValue(name, value).ok());
  const std::uint64_t version = membership.settings().GetEntry(name).version + 1;
  membership.MergeSettings({{name, SettingEntry::Create(version, value, change_time)}}, nullptr);
}

}  // namespace rpstore
