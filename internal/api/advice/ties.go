package advice

// UnfinishedTieSearch is the warning that stands for the warnings of ties until a controller has searched for them.
const UnfinishedTieSearch = "the search for services that cover an address equally is behind the latest changes: " +
	"run `holdfast cluster status` in a few seconds for its result"
