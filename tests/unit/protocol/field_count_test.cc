#include "protocol/field_count.h"

#include <gtest/gtest.h>

#include <string>

namespace rpstore {
namespace {

using namespace std::string_literals;

std::string MakeEmptyFields(int field_count) {
  std::string fields;
  for (int index = 0; index < field_count; ++index) fields += "\x0a\x00"s;
  return fields;
}

TEST(FieldCountTest, CountsAFieldOfEveryWireTypeOnce) {
  for (const std::string& field :
       {"\x08\xff\x01"s, "\x09zzzzzzzz"s, "\x0a\x04"s + MakeEmptyFields(2), "\x0dzzzz"s}) {
    EXPECT_FALSE(ExceedsFieldCount(field + MakeEmptyFields(9), 10));
    EXPECT_TRUE(ExceedsFieldCount(field + MakeEmptyFields(10), 10));
  }
}

TEST(FieldCountTest, CountsTheFieldsAfterAGroup) {
  EXPECT_TRUE(ExceedsFieldCount("\x0b\x0c"s + MakeEmptyFields(11), 10));
}

TEST(FieldCountTest, StopsAtAMalformedField) {
  for (const std::string& field : {"\x00"s, "\x0e"s, "\x0a\x7f"s, "\x0a\xff\xff\xff\xff\x0f"s}) {
    EXPECT_FALSE(ExceedsFieldCount(field + MakeEmptyFields(20), 10));
  }
}

}  // namespace
}  // namespace rpstore
