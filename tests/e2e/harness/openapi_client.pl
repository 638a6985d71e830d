# Usage: perl openapi_client.pl URL
# Generates a client from URL/v1/openapi.json, and makes one call for each line of JSON on standard
# input. Prints each response, with the ways in which it violates that file.
use Mojo::Base -strict;
use Mojo::JSON qw(decode_json encode_json);
use OpenAPI::Client;

my $url = shift;
my $client = OpenAPI::Client->new("$url/v1/openapi.json", base_url => $url);
my $schema = $client->validator;
die join "\n", @{$schema->errors} if @{$schema->errors};
my %routes = map { $_->{operation_id} => $_ } $schema->routes->each;
my $token;
$client->on(after_build_tx => sub { $_[1]->req->headers->authorization("Bearer $token") });

$| = 1;
while (my $line = <STDIN>) {
  my $call = decode_json $line;
  $token = $call->{token};
  my $response = $client->call($call->{operation}, $call->{parameters},
    $call->{body} ? (json => $call->{body}) : ())->result;
  my $route = $routes{$call->{operation}};
  my @location = (@$route{qw(method path)}, $response->code);
  my @errors = $schema->validate_response(\@location, {body => sub {
    {exists => $response->body ne '', value => $response->json, content_type => 'application/json'}
  }});
  push @errors, 'undocumented status' unless $schema->parameters_for_response(\@location);
  say encode_json {status => 0 + $response->code, body => scalar $response->json,
    errors => [map "$_", @errors]};
}
