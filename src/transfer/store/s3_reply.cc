#include "transfer/store/s3_reply.h"

#include <expat.h>

#include <limits>
#include <memory>

namespace rpstore {
namespace {

struct ReplyBuilder {
  XML_Parser parser = nullptr;
  S3Reply reply;
  std::string path;  // Of the open element, such as "/Error/Code".
  std::string text;
};

ReplyBuilder& GetBuilder(void* context) { return *static_cast<ReplyBuilder*>(context); }

void StartElement(void* context, const XML_Char* name, const XML_Char** /*attributes*/) {
  ReplyBuilder& builder = GetBuilder(context);
  if (builder.path.empty()) builder.reply.root_name = name;
  builder.path.append("/").append(name);
  builder.text.clear();
}

void EndElement(void* context, const XML_Char* /*name*/) {
  auto& [parser, reply, path, text] = GetBuilder(context);
  if (path == "/ListBucketResult/Contents/Key") reply.keys.push_back(text);
  if (path == "/ListBucketResult/IsTruncated") reply.is_truncated = text == "true";
  if (path == "/ListBucketResult/NextContinuationToken") reply.continuation_token = text;
  if (path == "/Error/Code") reply.error_code = text;
  if (path == "/Error/Message") reply.error_message = text;
  path.resize(path.rfind('/'));
}

void AppendText(void* context, const XML_Char* text, int size_bytes) {
  GetBuilder(context).text.append(text, size_bytes);
}

void RefuseDoctype(void* context, const XML_Char* /*name*/, const XML_Char* /*system_id*/,
                   const XML_Char* /*public_id*/, int /*has_internal_subset*/) {
  XML_StopParser(GetBuilder(context).parser, XML_FALSE);
}

}  // namespace

std::optional<S3Reply> ParseS3Reply(std::string_view xml) {
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(
      XML_ParserCreate(nullptr), XML_ParserFree);
  if (!parser || xml.size() > std::numeric_limits<int>::max()) return std::nullopt;
  ReplyBuilder builder{parser.get()};
  XML_SetUserData(parser.get(), &builder);
  XML_SetElementHandler(parser.get(), StartElement, EndElement);
  XML_SetCharacterDataHandler(parser.get(), AppendText);
  XML_SetStartDoctypeDeclHandler(parser.get(), RefuseDoctype);
  if (XML_Parse(parser.get(), xml.data(), static_cast<int>(xml.size()), XML_TRUE) !=
      XML_STATUS_OK) {
    return std::nullopt;
  }
  return std::move(builder.reply);
}

}  // namespace rpstore
